"""Where the crowds' failed and slow visits went, and why a flood's introductions had no answer."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from ..checks.timeline import Timeline
from .cases import STEPS, Ailments, Case, starved

LISTED = 8
ENDS = "client", "host", "guard", "hosts_guard"
POSITIONS = (
    *ENDS,
    "guard_to_point",
    "vanguard",
    "hosts_vanguard",
    "vanguard_to_point",
    "rendezvous",
    "point",
    "directory",
    "middle",
    "hosts_middle",
    "middle_to_point",
    "later_try",
)
"""In the order of blame."""
NONE = "none of these"
UNKNOWN = "unknown, on an open session"
KINDS = "failed", "slow", "quick"
Table = dict[str, Any]


class Blame:
    """It excuses nothing: these visits count in their groups like any other.

    Counts are estimates from the samples, and exact where a crowd had few in a slice.
    """

    def __init__(self, timeline: Timeline, slices: range, cases: Iterable[Case]) -> None:
        self._timeline = timeline
        self._slices = slices
        self._ailments = Ailments(timeline, slices)
        self._cases = [(case, self._causes(case)) for case in cases]
        quick = [case.steps for case, _ in self._cases if case.kind == "quick"]
        self._usual = [statistics.median(step) for step in zip(*quick)] or [0] * len(STEPS)

    def describe(self) -> Table:
        full = Counter(at_s for _, at_s in self._ailments.full)
        machines = starved(self._timeline, self._slices)
        return {
            "starved_machines": {str(number): at for number, at in machines.items()},
            "full_machines": [full[at_s] for at_s in self._slices],
            "samples": Counter(case.kind for case, _ in self._cases),
            "lacking_hosts_half": sum(case.lacks_hosts_half for case, _ in self._cases),
            "positions": self._positions(),
            "failed": self._tally("failed"),
            "slow": self._tally("slow"),
            "floods": [self._flood(flood) for flood in self._timeline["flood"]],
        }

    def _causes(self, case: Case) -> list[str]:
        """The one to blame comes first."""
        causes = [
            f"{position} {ailment}"
            for position in POSITIONS
            for node in case.nodes[position]
            if (ailment := self._ailments.of(node, case.at_s, case.wait_s))
        ]
        has_paths = case.nodes["guard"] or case.kind == "failed"
        return list(dict.fromkeys(causes)) or [NONE if has_paths else UNKNOWN]

    def _slow_step(self, case: Case) -> str:
        excess = [taken - usual for taken, usual in zip(case.steps, self._usual)]
        return STEPS[excess.index(max(excess))] if excess else "unknown"

    def _positions(self) -> Table:
        counts: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for case, causes in self._cases:
            first = counts[causes[0]]
            first[case.kind] += case.weight
            if case.kind != "quick":
                first[self._slow_step(case)] += case.weight
            if len(causes) == 1:
                first["alone quick" if case.kind == "quick" else "alone"] += case.weight
        order = [f"{at} {ailment}" for at in POSITIONS for ailment in ("faulted", "full")]
        return {
            cause: {key: round(row[key]) for key in (*KINDS, *STEPS)}
            | {"risk_alone": _share(row["alone"], row["alone quick"])}
            for cause in (*order, UNKNOWN, NONE)
            if (row := counts.get(cause))
        }

    def _tally(self, kind: str) -> Table:
        tally: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for case, causes in self._cases:
            if case.kind == kind:
                for key, value in self._marks(case, causes[0]):
                    tally[key][value] += case.weight
        listed = {key: _most(counts, 3 if key == "why" else 1) for key, counts in tally.items()}
        return {"visits": round(sum(tally["outcome"].values()))} | listed

    def _marks(self, case: Case, cause: str) -> Iterator[tuple[str, str]]:
        machines = self._timeline.machines
        nodes = [(position, node) for position in ENDS for node in case.nodes[position]]
        yield "outcome", case.outcome
        if case.kind == "failed":
            outcome = f"{case.outcome} by {case.said}" if case.said else case.outcome
            yield "said", outcome
            yield "why", f"{outcome}, in {self._slow_step(case)}, {cause}"
        yield from ((position, f"{node} on {machines[node]}") for position, node in nodes)
        yield from (("machine", str(n)) for n in sorted({machines[node] for _, node in nodes}))

    def _flood(self, flood: Table) -> Table:
        answer = flood["answer"]
        began_s = round(flood["start"] - self._timeline.origin)
        misses: Counter[str] = Counter()
        stages: Counter[str] = Counter()
        for after_s, outcome, stage, guard, point, count in answer.get("misses", []):
            stages[f"{outcome}, {stage}"] += count
            at_s = began_s + after_s
            way = f"guard {self._relay(guard, at_s)}"
            way += f", point {self._relay(point, at_s)}" if point else ""
            misses[f"from {at_s} s: {outcome}, {stage}, {way}"] += count
        guards = answer.get("circuits_by_guard", {})
        return {
            "machine": flood["machine"],
            "guards": {self._relay(guard): count for guard, count in guards.items()},
            "by_stage": stages,
            "late_from_point": answer.get("late_from_point", 0),
            "silent_at_point": answer.get("silent_at_point", 0),
            "misses": dict(misses.most_common(3 * LISTED)),
        }

    def _relay(self, endpoint: str, at_s: int | None = None) -> str:
        """With what ailed it in the 20 s from then."""
        if not (node := self._timeline.run["endpoints"].get(endpoint)):
            return "unknown"
        ailment = at_s is not None and self._ailments.of(node, at_s, 20)
        return f"{node} on {self._timeline.machines[node]}" + (f" ({ailment})" if ailment else "")


def _share(part: float, rest: float) -> float | None:
    return round(part / (part + rest), 3) if part + rest else None


def _most(counts: dict[str, float], times: int) -> dict[str, int]:
    ordered = sorted(counts.items(), key=lambda pair: -pair[1])[: times * LISTED]
    return {value: round(count) for value, count in ordered}


def table_of(blame: Table) -> Iterable[str]:
    """In Markdown, for the journal."""
    rows = blame["positions"]
    totals = {kind: max(1, sum(row[kind] for row in rows.values())) for kind in KINDS}
    heads = "First on its paths", "Failed", "Over 2 s", "Of the slow", "Of the quick"
    yield f"| {' | '.join(heads)} | Risk if alone | Late in {'; '.join(STEPS)} |"
    yield "|---" * (len(heads) + 2) + "|"
    for cause, row in rows.items():
        shares = [f"{row[kind] / totals[kind]:.1%}" for kind in ("slow", "quick")]
        steps = "; ".join(f"{row[step]:,}" for step in STEPS)
        counts = f"{row['failed']:,}", f"{row['slow']:,}"
        risk = "" if row["risk_alone"] is None else f"{row['risk_alone']:.1%}"
        yield f"| {' | '.join((cause, *counts, *shares, risk, steps))} |"
