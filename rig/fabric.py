"""The lines between a scenario's machines, when all are namespaces here. tools/switch runs them."""

import json
import os
import subprocess
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from . import SWITCH
from .namespaces import Namespace
from .plan import local_addresses
from .scenario import Fault, Group, Scenario

MACHINES_A_THREAD = 6


class Fabric(ExitStack):
    """`networks` has a namespace for each machine, in which the others are all that exists."""

    def __init__(self, scenario: Scenario, seed: int = 1) -> None:
        super().__init__()
        self._scenario = scenario
        self._groups = [group for group in scenario.machines for _ in range(group.count)]
        self._cuts: list[tuple[Collection[int], Collection[int]]] = []
        self._changes: list[tuple[Collection[int], Fault]] = []
        hub, *self.networks = namespaces = [Namespace() for _ in range(len(self._groups) + 1)]
        for namespace in namespaces:
            self.callback(namespace.close)
        threads = min(len(os.sched_getaffinity(0)) // 4, len(self._groups) // MACHINES_A_THREAD)
        options = f"--ports={len(self._groups)}", f"--threads={max(1, threads)}", f"--seed={seed}"
        with hub.entered():
            # A late switch would pass for a slow network.
            words = "nice", "-n", "-20", str(SWITCH), *options
            self._switch = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.enter_context(self._switch)
        self._apply()
        addresses = local_addresses(len(self._groups))
        congestion = ("lock " if scenario.rig.lock_congestion else "") + scenario.congestion
        for i, (network, address) in enumerate(zip(self.networks, addresses)):
            hub.shell(f"ip link set port{i} netns {network.path}")
            network.shell(
                f"ip link set port{i} up mtu {scenario.mtu} txqueuelen 20000",
                f"ip address add {address}/32 dev port{i}",
                # As a route's setting, it holds for this namespace alone.
                f"ip route add 10.0.0.0/16 dev port{i} congctl {congestion}",
            )

    @contextmanager
    def cut(self, machines: Collection[int], out: bool = True, into: bool = True) -> Iterator[None]:
        """Loses what they send to all the others, or are sent by them, or both."""
        others = [number for number in range(len(self._groups)) if number not in machines]
        with ExitStack() as cuts:
            for wanted, way in (out, (machines, others)), (into, (others, machines)):
                if wanted:
                    self._cuts.append(way)
                    cuts.callback(self._undo, self._cuts, way)
            self._apply()
            yield

    @contextmanager
    def changed(self, machines: Collection[int], line: Fault) -> Iterator[None]:
        self._changes.append((machines, line))
        self._apply()
        try:
            yield
        finally:
            self._undo(self._changes, (machines, line))

    def take_counts(self) -> list[dict[str, int]]:
        """For each machine, since the last call."""
        return list(self._ask(""))

    def _undo(self, active: list[Any], entry: object) -> None:
        active.remove(entry)
        self._apply()

    def _apply(self) -> None:
        scenario = self._scenario
        sites = sorted({group.site for group in self._groups})
        trips = {frozenset(each.sites): each.round_trip_ms for each in scenario.distances}
        delays = [
            [trips.get(frozenset((a, b)), scenario.round_trip_ms) / 2000 for b in sites]
            for a in sites
        ]
        lines = [
            self._line(i) | {"region": sites.index(g.site)} for i, g in enumerate(self._groups)
        ]
        self._ask(json.dumps({"delays": delays, "lines": lines}))

    def _line(self, number: int) -> dict[str, object]:
        group = self._groups[number]
        changes: list[Group | Fault] = [line for which, line in self._changes if number in which]
        line = [group, *changes][-1]
        queue = group.queue_ms / 1000
        return {
            "up": {"bytes": line.up_mbit * 125_000, "packets": line.packets, "queue": queue},
            "down": {"bytes": line.down_mbit * 125_000, "packets": 0, "queue": queue},
            "delay": group.delay_ms / 2000,
            "loss": line.loss,
            "unreachable": [
                to for senders, others in self._cuts if number in senders for to in others
            ],
        }

    def _ask(self, line: str) -> Any:
        assert self._switch.stdin and self._switch.stdout
        self._switch.stdin.write(line.encode() + b"\n")
        self._switch.stdin.flush()
        if not (answer := self._switch.stdout.readline()):
            raise RuntimeError("the switch has ended")
        return json.loads(answer)
