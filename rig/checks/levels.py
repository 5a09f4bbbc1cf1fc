"""Whether what each daemon holds levels off."""

import statistics
from collections import Counter, defaultdict
from typing import NamedTuple

from .finding import Finding
from .timeline import Timeline

LEAST_SAMPLES = 12
ALL_RELAYS = "relays"


class Slack(NamedTuple):
    """A rise is noise if it is within either."""

    amount: float
    share: float


SLACK = {
    "memory_mib": Slack(0.25, 0.03),
    "open_files": Slack(3, 0.1),
    "disk_mib": Slack(0.25, 0.1),
    "descriptors": Slack(0, 0.1),
}


def levels_off(timeline: Timeline) -> Finding:
    """Compares the medians of the middle and last thirds, for each daemon that ran throughout."""
    series: dict[tuple[str, str], list[float]] = defaultdict(list)
    # One relay's share changes with every ring, but the sum does not.
    descriptors: Counter[int] = Counter()
    for usage in timeline["usage"]:
        during = 0 <= usage["at_s"] < timeline.run["scenario"]["duration_s"]
        for node, levels in usage["nodes"].items() if during else ():
            descriptors[usage["at_s"]] += levels.get("descriptors", 0)
            for measure in (
                SLACK.keys() - {"descriptors"} if node in timeline.run["lasting"] else ()
            ):
                series[node, measure].append(levels[measure])
    series[ALL_RELAYS, "descriptors"] = list(descriptors.values())

    finding = Finding()
    largest: dict[str, tuple[float, str]] = {}
    for (node, measure), values in series.items():
        if len(values) < LEAST_SAMPLES:
            continue
        third = len(values) // 3
        middle, last = (
            round(statistics.median(v), 2) for v in (values[third:-third], values[-third:])
        )
        rose = last - middle > max(SLACK[measure].amount, SLACK[measure].share * middle)
        seen = {"start": timeline.origin, "node": node, "middle": middle, "last": last}
        # A network that does nothing is level too.
        finding.judge(seen, **{f"{measure}_rose": rose}, idle=node == ALL_RELAYS and not last)
        key, rise = f"{node.partition('-')[0]} {measure}", (last - middle, f"{middle} to {last}")
        largest[key] = max(largest.get(key, rise), rise)
    finding.notes.update(f"{key}, largest rise: {text}" for key, (_, text) in largest.items())
    return finding
