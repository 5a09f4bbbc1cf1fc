"""Where the time went: in a visit's steps, on the machines, and before the traffic began."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from operator import itemgetter
from typing import Any

from ..checks.events import Event, grouped
from ..checks.timeline import Timeline
from .waits import Outcomes

STEPS = "lookup", "introduction", "meeting", "request"
PARTS = {"typical": (45, 55), "from_90_to_99": (90, 99), "slowest_1": (99, 100)}
"""In percent of the served visits, by their wait."""
LISTED = 5
Table = dict[str, Any]


def describe(timeline: Timeline, slices: range) -> Table:
    crowds = timeline["crowd"]
    table = {"visit": visit_steps(crowds), "ready_at_s": ready_at(crowds)}
    # Namespaces share their processors, and so have no time of their own.
    return table if timeline.run["shaped"] else table | machines(timeline, slices)


def visit_steps(crowds: Iterable[Event]) -> Table:
    """Mean seconds. A band that a part's edge cuts gives it that share of its sums."""
    bands: dict[int, list[int]] = defaultdict(lambda: [0] * (2 + len(STEPS)))
    for top, *sums in (row for crowd in crowds for row in crowd.get("steps", [])):
        bands[top] = [old + new for old, new in zip(bands[top], sums)]
    served = sum(band[0] for band in bands.values())
    table = {}
    for name, percents in PARTS.items() if served else ():
        low, high = (served * percent / 100 for percent in percents)
        means, below = [0.0] * (1 + len(STEPS)), 0
        for _, (visits, *sums) in sorted(bands.items()):
            share = max(0, min(high, below + visits) - max(low, below)) / visits / (high - low)
            means = [mean + share * each for mean, each in zip(means, sums)]
            below += visits
        steps = {f"{step}_s": round(ms / 1000, 3) for step, ms in zip(STEPS, means[1:])}
        table[name] = steps | {"tried_again": round(means[0], 3)}
    return table


def ready_at(crowds: Sequence[Event]) -> Table:
    """By when each crowd first had all its members up, to the end of a slice."""
    table = {}
    for members, up in ("clients", "ready"), ("services", "reachable"):
        moments = []
        for records in grouped([each for each in crowds if up in each], "node").values():
            records = sorted(records, key=itemgetter("at_s"))
            whole = max(each[members] for each in records)
            ends = (after["at_s"] for it, after in zip(records, records[1:]) if it[up] == whole)
            moments.append(next(ends, math.inf))
        if moments:
            table[members] = marks(moments)
    return table


def machines(timeline: Timeline, slices: range) -> Table:
    """Those with a crowd of clients, by the p99 of their own visits."""
    counts = defaultdict(list)
    for crowd in timeline["crowd"]:
        for at_s, labels, each in crowd.get("counts", []):
            if at_s in slices and {"popular", "usual", "rare"} & set(labels.split("\t")):
                counts[crowd["machine"]].append(Counter(each))
    usage = grouped([each for each in timeline["usage"] if each["at_s"] in slices], "machine")
    rows = [
        {"machine": number, "p99_s": Outcomes(parts).wait(99)} | shares(usage[number])
        for number, parts in counts.items()
        if usage[number]
    ]
    rows.sort(key=itemgetter("p99_s"))
    if not rows:
        return {}
    most = rows[: math.ceil(0.9 * len(rows))]
    return {
        "by_machine": {key: marks(row[key] for row in rows) for key in list(rows[0])[1:]},
        "quickest_90": shares([each for row in most for each in usage[row["machine"]]]),
        "last": rows[: -LISTED - 1 : -1],
    }


def shares(usage: Sequence[Event]) -> Table:
    """Of the cores' time. `others` is mostly the network's: interrupts, and any tunnel."""
    nodes = [levels for each in usage for levels in each["nodes"].values()]
    whole, ours, kernel = _sum(usage, "cpu_s"), _sum(nodes, "cpu_s"), _sum(nodes, "kernel_s")
    seconds = {"computing": ours - kernel, "system_calls": kernel, "rig": _sum(usage, "rig_s")}
    seconds["stolen"] = _sum(usage, "stolen_s")
    seconds["others"] = _sum(usage, "busy_s") - sum(seconds.values())
    seconds["disk"] = _sum(usage, "disk_s")
    seconds["idle"] = whole - sum(seconds.values())
    return {key: round(each / whole, 3) for key, each in seconds.items()} | {
        "queued_per_run": round(_sum(nodes, "queued_s") / ours, 2),
        "packets_per_slice": round(_sum(usage, "packets") / len(usage)),
        "us_per_packet": round(1e6 * _sum(usage, "busy_s") / max(1, _sum(usage, "packets"))),
    }


def marks(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    names = {"half": 0.5, "90": 0.9, "last": 1}
    return {name: ordered[math.ceil(share * len(ordered)) - 1] for name, share in names.items()}


def _sum(events: Iterable[Mapping[str, Any]], key: str) -> float:
    return float(sum(each[key] for each in events))
