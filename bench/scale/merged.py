"""The records of all machines as one run."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

from plan import SLICE, Plan
from records import Record

VISITS = "popular", "usual", "rare"
P99, SUCCESS = 2, 0.999


class Outcomes:
    """Whatever started and did not succeed has an infinite wait."""

    def __init__(self, parts: Iterable[Counter[str]]) -> None:
        counts: Counter[str] = Counter()
        for part in parts:
            counts.update(part)
        self.started = counts.pop("started", 0)
        self._waits = sorted((int(key), n) for key, n in counts.items() if key.isdigit())
        self.succeeded = sum(n for _, n in self._waits)
        self.faults = {key: n for key, n in counts.items() if not key.isdigit()}
        if unfinished := self.started - sum(counts.values()):
            self.faults["unfinished"] = unfinished

    @property
    def success(self) -> float:
        return self.succeeded / self.started if self.started else math.nan

    def wait(self, quantile: float) -> float:
        left = quantile * self.started
        for hundredths, count in self._waits:
            left -= count
            if left <= 0:
                return hundredths / 100
        return math.inf if self.started else math.nan

    def row(self) -> dict[str, Any]:
        waits = {f"p{q:g}": self.wait(q / 100) for q in (50, 90, 99, 99.9)}
        return {"started": self.started, "success": round(self.success, 6), **waits}


class Run:
    """From the cut on, traffic from or to the machines that were cut off is a group of its own."""

    def __init__(self, machines: Sequence[Record], cut: Sequence[float] | None) -> None:
        self.machines = machines
        self.plan = Plan(**machines[0]["machine"][0]["plan"])
        self.cut = cut
        self.slices = range(self.plan.begin, self.plan.end, SLICE)
        self.calm = [when for when in self.slices if not cut or when + SLICE <= cut[0]]
        self._counts: dict[str, dict[int, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
        for machine in machines:
            for line in machine["crowd"] + machine["machine"]:
                for when, labels, counts in line.get("counts", []):
                    for group in self._groups(machine, when, labels.split()):
                        self._counts[group][when].update(counts)

    @property
    def groups(self) -> list[str]:
        return sorted(self._counts)

    def is_cut(self, machine: Record) -> bool:
        return machine["machine"][0]["number"] in self.plan.cut

    def outcomes(self, group: str, slices: Iterable[int]) -> Outcomes:
        return Outcomes(self._counts[group][when] for when in slices if group in self._counts)

    def recovery(self, group: str, since: float, until: float) -> float:
        """Seconds until the end of the last slice that missed the target, if a good one follows."""
        slices = [when for when in self.slices if since < when + SLICE and when < until]
        each = {when: self.outcomes(group, [when]) for when in slices}
        bad = [at for at, o in each.items() if not (o.success >= SUCCESS and o.wait(0.99) < P99)]
        if not bad:
            return 0
        return math.inf if bad[-1] == slices[-1] else round(bad[-1] + SLICE - since)

    def lines(self, *roles: str) -> list[Record]:
        return [line for machine in self.machines for role in roles for line in machine[role]]

    def notes(self, key: str, slices: Iterable[int] | None = None) -> list[Any]:
        wanted = set(self.slices if slices is None else slices)
        return [
            line[key] for line in self.lines("machine") if key in line and line["slice"] in wanted
        ]

    def total(self, role: str, key: str) -> dict[int, int]:
        """For each slice, over all processes."""
        totals: Counter[int] = Counter()
        for line in self.lines(role):
            totals[line["slice"]] += line[key]
        return dict(sorted(totals.items()))

    def busy(self) -> dict[int, list[float]]:
        """For each slice, the part of each machine's CPU that was in use, in ascending order."""
        parts = defaultdict(list)
        for line in self.lines("machine"):
            if line.get("usage", {}).get("total"):
                parts[line["slice"]].append(line["usage"]["busy"] / line["usage"]["total"])
        return {when: sorted(parts[when]) for when in sorted(parts)}

    def _groups(self, machine: Record, when: int, labels: list[str]) -> list[str]:
        kind = labels[0]
        after_cut = self.cut and when + SLICE > self.cut[0]
        if after_cut and ("cut_host" in labels or self.is_cut(machine)):
            return ["cut_off" if kind in VISITS else "cut_off_other"]
        if kind not in VISITS:
            return [kind]
        return ["all", kind, *(["wrong_clock"] if "wrong_clock" in labels else [])]
