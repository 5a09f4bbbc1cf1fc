"""A whole run on this machine, with a network namespace and a disk for each of its machines."""

import asyncio
import os
import random
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from . import Refused, faults, gauges, share
from .disks import Disk
from .fabric import Fabric
from .plan import Machine, Node
from .process import Process, kill_together
from .run import DRAIN, Run
from .script import CUTS, Step
from .station import Station
from .storm import Storm

HOME = Path("/run/rig")
HEAD_START = 15
"""In steps of `nice`. One thread works for all machines, and must not wait behind their nodes."""
QUIET = 2
"""Seconds with no request under way, after which the rest of the drain is skipped."""


class Local:
    """It makes the faults that a machine does not do to itself, and those that need a wide view."""

    def __init__(self, run: Run, fabric: Fabric, prefixes: dict[str, list[str]]) -> None:
        self.run = run
        self.fabric = fabric
        scenario = run.scenario
        ext4 = any(f.kind == "power" or "power_cut" in f.order for f in scenario.faults)
        self.disks = [
            Disk(HOME / str(machine.number), scenario.rig.disk_mib, ext4)
            for machine in run.plan.machines
        ]
        self._prefixes = prefixes
        self._tasks = asyncio.TaskGroup()
        self._running: list[asyncio.Task[None]] = []

    async def play(self) -> None:
        run = self.run
        run.describe(shaped=True)
        try:
            async with self._tasks:
                for machine in run.plan.machines:
                    self._boot(machine)
                self._running.append(self._tasks.create_task(self._count_packets()))
                self._running += [
                    self._tasks.create_task(self._inflict(s)) for s in run.script.steps
                ]
                await self._until_drained()
                await asyncio.gather(*map(share.finish, run.stations.values()))
                for task in self._running:
                    task.cancel()
        finally:
            await asyncio.gather(*(station.stop(True) for station in run.stations.values()))

    def cut(self, machines: Sequence[Machine], action: str = "cut", step: int = -1) -> ExitStack:
        numbers = sorted({machine.number for machine in machines})
        stack = ExitStack()
        stack.enter_context(self.run.recorder.during("cut", machines=numbers, step=step))
        stack.enter_context(self.fabric.cut(numbers, action != "deafen", action != "mute"))
        return stack

    def _boot(self, machine: Machine) -> None:
        number = machine.number
        folders = self.disks[number].folder / "state", HOME / f"{number}.scratch"
        prefix = ["nice", "-n", str(HEAD_START), *self._prefixes.get(machine.group.name, ())]
        station = Station(self.run, machine, self.fabric.networks[number], *folders, prefix)
        station.spawn(share.boot(station))
        self._running.append(self._tasks.create_task(station.failure()))

    async def _until_drained(self) -> None:
        run = self.run
        await run.until_traffic_ends()
        busy = run.now()
        while run.now() < min(busy + QUIET, run.end_s + DRAIN):
            await asyncio.sleep(0.2)
            if any(station.pending for station in run.stations.values()):
                busy = run.now()

    async def _count_packets(self) -> None:
        while True:
            at_s = await self.run.next_slice()
            self.run.recorder.note("lines", at_s=at_s, counts=self.fabric.take_counts())

    async def _inflict(self, step: Step) -> None:
        run = self.run
        await run.sleep_until(step.at_s)
        machines = step.machines
        if step.fault.aim:
            if not (relay := await self._aim(step)):
                return
            machines = [relay.machine]
            if step.kind not in (*CUTS, "line", "power"):
                await faults.inflict(run.stations[relay.machine.number], step, [relay.name])
        if step.kind == "storm":
            await Storm(self, step).blow()
        elif step.kind in CUTS:
            with self.cut(machines, step.kind, step.number):
                await run.sleep_until(step.until_s)
        elif step.kind == "line":
            with self.fabric.changed([machine.number for machine in machines], step.fault):
                run.recorder.note("line", step=step.number)
                await run.sleep_until(step.until_s)
        elif step.kind == "power":
            await self._cut_power(machines, step)

    async def _cut_power(self, machines: Sequence[Machine], step: Step) -> None:
        """Nothing more leaves them, so that no peer is told of a closed connection."""
        numbers = [machine.number for machine in machines]
        stations = [self.run.stations[number] for number in numbers]
        with self.fabric.cut(numbers):
            kill_together([each for station in stations for each in station.processes.values()])
            for station in stations:
                station.recorder.muted = True
                self.disks[station.machine.number].cut_power()
            await asyncio.gather(*(station.stop(abruptly=True) for station in stations))
            await asyncio.gather(*(asyncio.to_thread(self.disks[n].restore_power) for n in numbers))
            await self.run.sleep_until(step.until_s)
        for machine in machines:
            self._boot(machine)

    async def _aim(self, step: Step) -> Node | None:
        """A relay that the first host of the fault's machines depends on at this moment."""
        plan = self.run.plan
        host = self._process(plan.of_role("host", step.fault.machines)[0])
        relays = [node for node in plan.of_role("relay") if node.start_s < self.run.now()]
        if step.fault.aim == "guard":
            sent = await gauges.connections(host)
            guards = [node for node in relays if node.endpoint in sent]
            return max(guards, key=lambda node: sent[node.endpoint]) if guards else None
        services = (await host.ask("status")).get("services", [])
        points = {point for service in services[:1] for point in service["introduction_points"]}
        statuses = await asyncio.gather(*(self._process(each).ask("status", 2) for each in relays))
        found = [node for node, status in zip(relays, statuses) if status.get("id") in points]
        return random.choice(found) if found else None

    def _process(self, node: Node) -> Process:
        return self.run.stations[node.machine.number].processes[node.name]


def reserve_cores(run: Run) -> dict[str, list[str]]:
    """Confines this process to the CPUs that no group owns, and says how to start on the others."""
    free = sorted(os.sched_getaffinity(0))
    prefixes = {}
    for group in run.scenario.machines:
        if group.own_cores >= len(free):
            raise Refused(f"this machine has too few cores for '{group.name}' to own any")
        if group.own_cores:
            own, free = free[: group.own_cores], free[group.own_cores :]
            prefixes[group.name] = ["taskset", "--cpu-list", ",".join(map(str, own))]
    os.sched_setaffinity(0, free)
    return prefixes


async def play(run: Run) -> None:
    prefixes = reserve_cores(run)
    os.nice(-HEAD_START)
    with Fabric(run.scenario, run.seed) as fabric:
        await Local(run, fabric, prefixes).play()
