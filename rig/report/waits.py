"""Every request's outcome and wait, by group and slice."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

from ..checks.events import Event
from ..checks.timeline import Timeline
from ..checks.visit_rules import succeeded
from ..scenario import Scenario, Traffic

FLOOD_OUTCOMES = "busy", "gone", "unheard", "refused", "lost", "overloaded", "silent"


class Outcomes:
    """Whatever started and did not succeed has an infinite wait. Keys are as a crowd counts."""

    def __init__(self, parts: Iterable[Counter[str]]) -> None:
        self._counts: Counter[str] = Counter()
        for part in parts:
            self._counts.update(part)
        self.started = self._counts.pop("started", 0)
        self.served = sum(n for key, n in self._counts.items() if key.startswith("first:"))
        self.failures = {key: n for key, n in sorted(self._counts.items()) if ":" not in key}
        if unfinished := self.started - self.served - sum(self.failures.values()):
            self.failures["unfinished"] = unfinished

    def wait(self, percent: float, byte: str = "first") -> float:
        left = percent / 100 * self.started
        pairs = (key.partition(":") for key in self._counts)
        for microseconds in sorted(int(wait) for which, _, wait in pairs if which == byte):
            left -= self._counts[f"{byte}:{microseconds}"]
            if left <= 1e-9:
                return round(microseconds / 1e6, 6)
        return math.inf

    def row(self, whole: bool = False) -> dict[str, Any]:
        row: dict[str, Any] = {"started": self.started, "served": self.served}
        row |= {"success": round(self.served / self.started, 6)}
        waits = {f"p{p}_s": self.wait(p) for p in (50, 95, 99)}
        waits |= {f"whole_p{p}_s": self.wait(p, "last") for p in (50, 95, 99) if whole}
        return row | waits | {"outcomes": self.failures}


class Requests:
    def __init__(self, timeline: Timeline, scenario: Scenario) -> None:
        self.length = scenario.rig.slice_s
        ends = [each["load_ends"] - timeline.origin for each in timeline["finish"]]
        self.end_s = min([scenario.duration_s, *ends])
        self.slices = range(0, math.ceil(self.end_s), self.length)
        self.visits: Counter[int] = Counter()
        """By slice, whether cut off or not."""
        self.offered: Counter[str] = Counter()
        """By entry of the traffic, in the same way."""
        self._origin = timeline.origin
        self._kinds = {traffic.name: traffic.kind for traffic in scenario.traffic}
        self._sized = {traffic.name for traffic in scenario.traffic if _has_one_size(traffic)}
        self._counts: dict[str, dict[int, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
        for crowd in timeline["crowd"]:
            for at_s, labels, counts in crowd.get("counts", []):
                self._add(at_s, labels.split("\t"), counts)
        for visit in timeline["visit"]:
            self._add_visit(visit)
        for skipped in timeline["skipped"]:
            self._add_one(skipped, "client_not_ready")
        for fetch in (each for each in timeline["fetch"] if "labels" in each):
            self._add_one(fetch, fetch["answer"].get("error"))

    @property
    def groups(self) -> list[str]:
        return sorted(group for group in self._counts if self.outcomes(group).started)

    def outcomes(self, group: str, slices: Iterable[int] | None = None) -> Outcomes:
        counts = self._counts.get(group, {})
        return Outcomes(
            counts[at] for at in (self.slices if slices is None else slices) if at in counts
        )

    def between(self, at_s: float, until_s: float) -> list[int]:
        return [each for each in self.slices if at_s <= each < until_s]

    def rows(self, slices: Sequence[int]) -> dict[str, dict[str, Any]]:
        each = {group: self.outcomes(group, slices) for group in self.groups}
        return {group: o.row(group in self._sized) for group, o in each.items() if o.started}

    def _add_visit(self, visit: Event) -> None:
        if self._kinds.get(visit["labels"][0]) == "dead":
            self._add_one(
                visit, None if visit["error"] == "not_found" else visit["error"] or "found"
            )
        elif succeeded(visit) or visit["ending"] == "left":
            self._add_one(visit, None, visit["first_byte"])
        else:
            self._add_one(visit, visit["error"] or visit["ending"])

    def _add_one(self, event: Event, failure: str | None, first_byte: float | None = None) -> None:
        moments = {"first": first_byte or event["end"], "last": event["end"]}
        waits = [
            f"{byte}:{1000 * round(1000 * (at - event['start']))}" for byte, at in moments.items()
        ]
        at_s = math.floor((event["start"] - self._origin) / self.length) * self.length
        self._add(at_s, event["labels"], Counter(["started", *([failure] if failure else waits)]))

    def _add(self, at_s: int, labels: Sequence[str], counts: dict[str, int]) -> None:
        is_visit = self._kinds.get(labels[0]) == "visits"
        if at_s in self.slices:
            self.offered[labels[0]] += counts.get("started", 0)
            self.visits[at_s] += counts.get("started", 0) * is_visit
        for group in ["cut_off"] if "cut_off" in labels else [*labels, *["all"] * is_visit]:
            self._counts[group][at_s].update(counts)


def floods(timeline: Timeline) -> dict[str, dict[str, Any]]:
    """The accounts of all the processes of each entry, together."""
    totals: dict[str, dict[str, Any]] = {}
    for name in {flood["name"] for flood in timeline["flood"]}:
        accounts = [flood["answer"] for flood in timeline["flood"] if flood["name"] == name]
        keys = "sent", "served", "paid", *FLOOD_OUTCOMES
        total = {key: sum(each.get(key, 0) for each in accounts) for key in keys}
        repeated: Counter[str] = Counter()
        for each in accounts:
            repeated.update(each.get("repeated", {}))
        totals[name] = {
            "started": total["sent"],
            "served": total["served"],
            "success": round(total["served"] / max(1, total["sent"]), 6),
            "outcomes": {key: total[key] for key in FLOOD_OUTCOMES if total[key]},
            "balanced": int(all(each.get("balanced") for each in accounts)),
            "repeated": repeated,
            "paid": total["paid"],
            "highest_effort": max(each.get("highest_effort", 0) for each in accounts),
            "longest_wait_s": max(each.get("wait_s", {}).get("max", 0) for each in accounts),
        }
    return totals


def _has_one_size(traffic: Traffic) -> bool:
    return traffic.kind == "downloads" or (traffic.kind == "visits" and len(traffic.sizes) == 1)
