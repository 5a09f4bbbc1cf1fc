"""One machine's share of a run. Made anew after a power cut, it goes on where the run is."""

import asyncio
import itertools
import math
import random
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .log import Recorder
from .namespaces import Network
from .plan import FIRST_PROXY, Machine, Node
from .process import Process
from .run import Run
from .scenario import Traffic

if TYPE_CHECKING:
    from .traffic.visitor import Visitor

Work = Coroutine[Any, Any, None]
SETTLING = 15
"""Seconds before the lead-in by which every client and service has started."""


class Station:
    """`folder` lasts through a power cut, and `scratch` need not. `prefix` begins each command."""

    def __init__(
        self,
        run: Run,
        machine: Machine,
        network: Network,
        folder: Path,
        scratch: Path,
        prefix: Sequence[str] = (),
    ) -> None:
        self.run = run
        self.machine = machine
        self.network = network
        self.folder = folder
        self.scratch = scratch
        self.prefix = prefix
        self.network_file = scratch / "network.toml"
        self.recorder = Recorder(run.log, machine.number)
        self.processes: dict[str, Process] = {}
        self.visitors: list["Visitor"] = []
        self.proxy_ports = itertools.count(run.scenario.rig.port + FIRST_PROXY, 2)
        self.pending = 0
        """How many requests are under way."""
        self.lag = 0.0
        """The longest that the rig's own loop has been behind in this slice."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._failure: asyncio.Future[None] = asyncio.Future()
        self._stopping = False
        for each in folder, scratch:
            each.mkdir(parents=True, exist_ok=True)
        run.stations[machine.number] = self

    def own(self, nodes: Sequence[Node]) -> list[Node]:
        return [node for node in nodes if node.machine.number == self.machine.number]

    def state_of(self, name: str) -> Path:
        """A forgetful client is an instrument, so faults of the machine's disk spare it."""
        return (self.scratch if name.startswith("forgetful") else self.folder) / name

    def of_role(self, role: str) -> list[Process]:
        return [process for process in self.processes.values() if process.role == role]

    def spawn(self, work: Work) -> asyncio.Task[None]:
        """If it raises, the run fails."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._collect)
        if self._stopping:
            task.cancel()
        return task

    def request(self, work: Work) -> None:
        """The same, and the run waits for it after the traffic has ended."""

        def ended(_: object) -> None:
            self.pending -= 1

        self.pending += 1
        self.spawn(work).add_done_callback(ended)

    async def at_rate(self, rate: float, traffic: Traffic, work: Callable[[float], Work]) -> None:
        """A Poisson process, however long the earlier ones take. Each is told when it was due."""
        lead_in = self.lead_in(traffic)
        due = max(traffic.at_s - lead_in, self.run.now())
        while rate and (due := due + random.expovariate(rate)) < self.until(traffic):
            if due > self.run.now():  # Else a busy loop would start one in each of its turns.
                await self.run.sleep_until(due)
            if due < self.until(traffic) and traffic.at_s - due <= random.uniform(0, lead_in):
                self.request(work(self.run.origin + due))

    def lead_in(self, traffic: Traffic) -> float:
        return 0 if traffic.at_s else self.run.scenario.lead_in_s

    def until(self, traffic: Traffic) -> float:
        return min(traffic.until_s, self.run.end_s)

    def ramp(self, node: Node) -> int:
        """Over how many seconds a crowd that starts now brings in its members."""
        left = -self.run.now() - self.run.scenario.lead_in_s - SETTLING
        return max(0, int(left)) if math.isinf(node.start_s) else 0

    async def failure(self) -> None:
        await asyncio.shield(self._failure)

    async def stop(self, abruptly: bool = False) -> None:
        self._stopping = True
        self.recorder.muted = abruptly
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for process in self.processes.values():
            process.kill()

    async def output(self, *words: object) -> str:
        return await asyncio.to_thread(self.network.output, *words)

    def _collect(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) and not self._failure.done():
            self._failure.set_exception(error)
