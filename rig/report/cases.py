"""The crowds' samples of failed, slow and quick visits, and what ailed the nodes on their paths."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from ..checks.timeline import Timeline

STARVED_LAG_MS = 300
"""A machine on which a loop was this far behind has had too little CPU in that slice."""
FULL = 0.85
"""Of a machine's cores, in use or taken by the hypervisor."""
STEPS = "lookup", "introduction", "meeting", "request"
STEP_S = 0.05
RECORDED = {
    "guard": 1,
    "vanguard": 1,
    "middle": 2,
    "directory": 2,
    "point": 1,
    "rendezvous": 1,
    "hosts_guard": 1,
    "hosts_vanguard": 1,
    "hosts_middle": 1,
    "guard_to_point": 1,
    "vanguard_to_point": 1,
    "middle_to_point": 1,
}
"""In the order of tools/crowd/trail.h, each with the relays that a first try has there."""


@dataclass(frozen=True)
class Case:
    at_s: int
    wait_s: int
    outcome: str
    said: str
    weight: float
    """How many visits it stands for."""
    steps: list[float]
    nodes: dict[str, list[str]]
    """By position. Those of second and further tries are under `later_try`, since a slow visit has
    more of those whatever made it slow."""
    lacks_hosts_half: bool

    @property
    def kind(self) -> str:
        return self.outcome if self.outcome in ("quick", "slow") else "failed"


def read_cases(timeline: Timeline, slices: range) -> Iterator[Case]:
    relays = timeline.run.get("endpoints", {})
    hosts_guards: dict[tuple[str, int, str], list[str]] = defaultdict(list)
    for crowd in timeline["crowd"]:
        for colour, guards in crowd.get("guards", {}).items():
            names = [relays[guard] for guard in guards if guard in relays]
            hosts_guards[crowd["node"], crowd["at_s"], colour] += names
    for crowd in timeline["crowd"]:
        for row in crowd.get("cases", []):
            at_s, wait_s, outcome, said, weight, host, colour, steps, path = row
            if not slices.start <= at_s < slices.stop:
                continue
            nodes = {"client": [crowd["node"]], "host": [f"host-{host}"], "later_try": []}
            for (position, first), numbers in zip(RECORDED.items(), path):
                names = [f"relay-{number}" for number in numbers if number >= 0]
                nodes[position] = names[:first]
                nodes["later_try"] += names[first:]
            lacks_half = bool(nodes["point"]) and not nodes["guard_to_point"]
            if not nodes["hosts_guard"]:
                in_slice = at_s - at_s % slices.step
                nodes["hosts_guard"] = hosts_guards[f"host-{host}", in_slice, colour]
            seconds = [STEP_S * step for step in steps]
            yield Case(at_s, wait_s, outcome, said, weight, seconds, nodes, lacks_half)


def classes_of(cases: Iterable[Case]) -> dict[str, str]:
    """Of the relays that they show."""
    return {
        node: "pinnable" if "guard" in position else "visible"
        for case in cases
        for position in RECORDED
        for node in case.nodes[position]
    }


def starved(timeline: Timeline, slices: range) -> dict[int, list[int]]:
    """By machine, the slices. The rig's own loop shows it even where no crowd runs."""
    found = defaultdict(set)
    for each in timeline["usage"]:
        if each["at_s"] in slices and each["lag_ms"] >= STARVED_LAG_MS:
            found[each["machine"]].add(each["at_s"])
    return {machine: sorted(found[machine]) for machine in sorted(found)}


class Ailments:
    def __init__(self, timeline: Timeline, slices: range) -> None:
        self._timeline = timeline
        self._step = slices.step
        # Namespaces share their cores, so none has a use of its own.
        self.full = {
            (each["machine"], each["at_s"])
            for each in timeline["usage"]
            if not timeline.run["shaped"] and each["busy_s"] > FULL * each["cpu_s"]
        }
        """Each a machine and a slice."""

    def of(self, node: str, at_s: int, wait_s: int) -> str | None:
        """A node is `faulted` if it was throttled, frozen, dead or cut off."""
        start = self._timeline.origin + at_s
        if self._timeline.is_out(node, start, start + wait_s + 1):
            return "faulted"
        machine = self._timeline.machines[node]
        slices = range(at_s - at_s % self._step, at_s + wait_s + 1, self._step)
        return "full" if any((machine, each) in self.full for each in slices) else None
