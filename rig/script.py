"""The scenario's faults, with their moments and victims drawn from the seed."""

import dataclasses
import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from . import Refused
from .plan import Machine, Node, Plan
from .scenario import Fault

CUTS = "cut", "mute", "deafen"
ON_MACHINES = *CUTS, "line", "power"
"""What a machine does not do to itself."""


@dataclass(frozen=True)
class Step:
    """One fault. It has no victims yet if it is aimed, or is a storm."""

    number: int
    fault: Fault
    at_s: float
    until_s: float
    machines: Sequence[Machine] = ()
    nodes: Sequence[Node] = ()

    @property
    def kind(self) -> str:
        return self.fault.kind

    def describe(self) -> dict[str, object]:
        return {
            "step": self.number,
            "action": self.kind,
            "name": self.fault.name,
            "at_s": self.at_s,
            "until_s": self.until_s if math.isfinite(self.until_s) else None,
            "machines": [machine.number for machine in self.machines],
            "nodes": [node.name for node in self.nodes],
        }


class Script:
    """It adds to the plan the relays that churn brings."""

    def __init__(self, plan: Plan, seed: int) -> None:
        self._plan = plan
        self.steps: list[Step] = []
        self.gone: dict[str, float] = {}
        """When each node that never comes back is lost."""
        for index, fault in sorted(enumerate(plan.scenario.faults), key=lambda f: f[1].at_s):
            self._random = random.Random(f"{seed} {index}")
            if fault.kind == "churn":
                self._churn(fault)
            for repeat in range(0 if fault.kind == "churn" else fault.times):
                self._draw(fault, repeat * fault.every_s)
        self.steps.sort(key=lambda step: step.at_s)
        if late := [step for step in self.steps if step.at_s >= plan.scenario.duration_s]:
            raise Refused(f"a fault '{late[0].kind}' begins after the traffic has ended")

    def has(self, *kinds: str) -> bool:
        return any(step.kind in kinds for step in self.steps)

    def apart_from(self, node: Node) -> float:
        """From when its requests are counted as cut off."""
        for step in (step for step in self.steps if step.fault.apart):
            by_machine = step.kind in (*CUTS, "power") and node.machine in step.machines
            if by_machine or (step.kind in ("kill", "freeze") and node in step.nodes):
                return step.at_s
        return math.inf

    def _draw(self, fault: Fault, shift: float) -> None:
        if fault.aim or fault.kind == "storm":
            self._add(fault, shift)
        elif fault.kind in ON_MACHINES:
            self._add(fault, shift, machines=list(self._machines(fault)))
        elif fault.spread_s:
            for node in self._nodes(fault, fault.at_s + shift):
                self._add(fault, shift + self._random.uniform(0, fault.spread_s), nodes=[node])
        else:
            self._add(fault, shift, nodes=self._nodes(fault, fault.at_s + shift))

    def _add(
        self,
        fault: Fault,
        shift: float,
        machines: Sequence[Machine] = (),
        nodes: Sequence[Node] = (),
    ) -> None:
        times = fault.at_s + shift, fault.until_s + shift
        self.steps.append(Step(len(self.steps), fault, *times, machines, nodes))
        if fault.kind in ("kill", "freeze") and math.isinf(fault.until_s):
            self.gone |= {node.name: times[0] for node in nodes}

    def _machines(self, fault: Fault) -> Iterator[Machine]:
        """That many of each group that it names."""
        for names in [[name] for name in fault.machines] or [[]]:
            machines = self._plan.of_group(names)
            count = _how_many(fault, len(machines))
            yield from self._random.sample(machines, count) if fault.random else machines[-count:]

    def _nodes(self, fault: Fault, at: float) -> list[Node]:
        """That many of each role that it names. A crowd of clients is one node."""
        chosen = []
        for role in fault.role:
            nodes = self._present(role, fault.machines, at)
            chosen += self._random.sample(nodes, _how_many(fault, len(nodes)))
        if fault.count and any(node.clients > 1 for node in chosen):
            raise Refused("a crowd's clients fail together: give a share, or clients_per_process=1")
        return chosen

    def _present(self, role: str, groups: Sequence[str], at: float) -> list[Node]:
        nodes = self._plan.of_role(role, groups)
        return [node for node in nodes if node.start_s + 1 < at and node.name not in self.gone]

    def _churn(self, fault: Fault) -> None:
        at = fault.at_s
        rate = len(self._present("relay", fault.machines, at)) * (fault.share or 0) / 3600
        end = min(fault.until_s, self._plan.scenario.duration_s)
        while rate and (at := at + self._random.expovariate(rate)) < end:
            victim = self._random.choice(self._present("relay", fault.machines, at))
            loss = Fault("freeze") if self._random.random() < 0.5 else Fault("kill")
            self._add(dataclasses.replace(loss, at_s=at), 0, nodes=[victim])
            self._plan.add_relay(victim.machine, at)


def _how_many(fault: Fault, available: int) -> int:
    count = available if fault.count is None else fault.count
    if fault.share is not None:
        count = max(1, round(fault.share * available))
    if not 0 < count <= available:
        raise Refused(f"a fault '{fault.kind}' asks for {count} victims, of {available}")
    return count
