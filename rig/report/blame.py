"""Where the crowds' failed and slow visits went, and which machines were starved."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from ..checks.timeline import Timeline

STARVED_LAG_MS = 300
"""A machine on which a loop was this far behind has had too little CPU in that slice."""
LISTED = 8
POSITIONS = "client", "guard", "host", "hosts_guard"
Table = dict[str, Any]


def starved(timeline: Timeline, slices: range) -> dict[int, list[int]]:
    """By machine, the slices. The rig's own loop shows it even where no crowd runs."""
    found = defaultdict(set)
    for each in timeline["usage"]:
        if each["at_s"] in slices and each["lag_ms"] >= STARVED_LAG_MS:
            found[each["machine"]].add(each["at_s"])
    return {machine: sorted(found[machine]) for machine in sorted(found)}


class Blame:
    """It excuses nothing: these visits count in their groups like any other."""

    def __init__(self, timeline: Timeline, slices: range) -> None:
        self._timeline = timeline
        self._slices = slices
        self._starved = starved(timeline, slices)
        self._relays: dict[str, str] = timeline.run.get("endpoints", {})
        self._hosts_guards: dict[tuple[str, int, str], list[str]] = defaultdict(list)
        for crowd in timeline["crowd"]:
            for colour, guards in crowd.get("guards", {}).items():
                self._hosts_guards[crowd["node"], crowd["at_s"], colour] += guards

    def describe(self) -> Table:
        tallies: dict[str, dict[str, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
        for crowd in self._timeline["crowd"]:
            for at_s, outcome, host, colour, guard, count in crowd.get("troubles", []):
                if at_s not in self._slices:
                    continue
                host = f"host-{host}"
                met = {
                    "client": [crowd["node"]],
                    "guard": self._names([guard]),
                    "host": [host],
                    "hosts_guard": self._names(self._hosts_guards.get((host, at_s, colour), [])),
                }
                tally = tallies["slow" if outcome == "slow" else "failed"]
                for key, value in self._marks(at_s, outcome, met):
                    tally[key][value] += count
        tables = {
            kind: {"visits": tally["outcome"].total()}
            | {key: dict(counts.most_common(LISTED)) for key, counts in tally.items()}
            for kind, tally in sorted(tallies.items())
        }
        return {"starved_machines": {str(n): at for n, at in self._starved.items()}} | tables

    def _names(self, endpoints: list[str]) -> list[str]:
        return [self._relays[each] for each in endpoints if each in self._relays]

    def _marks(
        self, at_s: int, outcome: str, met: dict[str, list[str]]
    ) -> Iterator[tuple[str, str]]:
        machines = self._timeline.machines
        nodes = [(position, node) for position in POSITIONS for node in met[position]]
        yield "outcome", outcome
        yield from ((position, f"{node} on {machines[node]}") for position, node in nodes)
        yield from (("machine", str(n)) for n in sorted({machines[node] for _, node in nodes}))
        causes = (f"{at} {why}" for at, node in nodes if (why := self._ailment(node, at_s)))
        yield "cause", next(causes, "none of these")

    def _ailment(self, node: str, at_s: int) -> str | None:
        start = self._timeline.origin + at_s
        if self._timeline.is_out(node, start, start + self._slices.step):
            return "faulted"
        if at_s in self._starved.get(self._timeline.machines[node], []):
            return "starved"
        return None
