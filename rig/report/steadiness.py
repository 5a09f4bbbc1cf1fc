"""How a run's slices compare with each other."""

import math
import statistics
from collections.abc import Sequence
from typing import Any

from ..checks.timeline import Timeline
from .waits import Requests

SUCCESS, P99 = 0.999, 2
"""The target, which a network has recovered when it meets again."""
STANDS_OUT = 1.5
A_VISIT = 2


def recovery(requests: Requests, group: str, since: float, until: float) -> float:
    """Seconds until the end of the last slice that missed the target, if a good one follows."""
    slices = requests.between(since - requests.length + 0.001, until)
    each = {at_s: requests.outcomes(group, [at_s]) for at_s in slices}
    good = {at: o.served >= SUCCESS * o.started and o.wait(99) < P99 for at, o in each.items()}
    bad = [at_s for at_s in slices if each[at_s].started and not good[at_s]]
    if not bad:
        return 0
    return math.inf if bad[-1] == slices[-1] else round(bad[-1] + requests.length - since)


def describe(timeline: Timeline, requests: Requests, published: Sequence[int]) -> dict[str, Any]:
    script = timeline.run["script"]
    summary: dict[str, Any] = {"rollovers_s": list(_rollovers(timeline, requests.end_s))}
    cuts = [step for step in script if step["action"] == "cut"]
    first_cut = cuts[0]["at_s"] if cuts else math.inf
    for cut in cuts[:1]:
        back = cut["until_s"] or requests.end_s
        summary["recovery_s"] = {
            "cut": recovery(requests, "all", cut["at_s"], back),
            "return": recovery(requests, "all", back, requests.end_s),
            "cut_off": recovery(requests, "cut_off", back, requests.end_s),
        }

    # A slice is excused if a fault began in it, or within a visit's time of it.
    p99s = {
        at: o.wait(99) for at in requests.slices if (o := requests.outcomes("all", [at])).started
    }
    calm = [p99 for at_s, p99 in p99s.items() if at_s + requests.length + A_VISIT <= first_cut]
    summary["worst_p99_before_the_cut_s"] = max(calm, default=0)
    limit = STANDS_OUT * statistics.median(p99s.values() or [0])
    starts = [step["at_s"] for step in script]
    summary["slices_that_stand_out"] = sum(
        p99 > limit and not any(-A_VISIT <= at - at_s < requests.length + A_VISIT for at in starts)
        for at_s, p99 in p99s.items()
    )
    ends = requests.slices[:1], requests.slices[-1:]
    p95s = {
        group: [requests.outcomes(group, end).wait(95) for end in ends] for group in requests.groups
    }
    summary["last_p95_over_first"] = {
        group: round(last / first, 2)
        for group, (first, last) in p95s.items()
        if 0 < first < math.inf
    }
    counts = dict(zip(requests.between(0, first_cut - requests.length), published))
    summary["publishing_peak"] = _publishing_peak(timeline, requests, counts)
    return summary


def _rollovers(timeline: Timeline, until: float) -> range:
    return range(int(-timeline.origin % timeline.period), math.ceil(until), timeline.period)


def _publishing_peak(timeline: Timeline, requests: Requests, counts: dict[int, int]) -> float:
    """The busiest slice around a rollover, over the mean of its publishing window."""
    period, peaks = timeline.period, [0.0]
    for rollover in _rollovers(timeline, requests.end_s + period):
        opens, closes = rollover - period / 2, rollover - period / 4 - requests.length
        window = [count for at_s, count in counts.items() if opens <= at_s <= closes]
        around = [count for at_s, count in counts.items() if abs(at_s - rollover) <= period / 2]
        if sum(window):
            peaks.append(round(max(around) / statistics.mean(window), 2))
    return max(peaks)
