"""One machine's share of a crowd. Machines exchange nothing: the clock tells each what to do."""

import asyncio
import json
import math
import os
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.system import cpu_seconds, hardware, tool
from harness.visits import Load, Service, outcomes
from processes import Processes, flags, output_of, sleep_until

NEAR = 10
"""Relays that are up when the host pins its guards and vanguards, and get little other work."""
FOUNDING, JOINING = 20, 10
"""Seconds for the near relays and the host's pins, and then for the other relays."""
STARTING, WARMING, RESTING = 6, 4, 3
"""Seconds before each run's load."""
WARMING_RATE = 200
TIMEOUT = 10
AUTHORITY, RELAY, BACKEND, FIRST_SOCKS = 9400, 9401, 9402, 9500


@dataclass(frozen=True)
class Run:
    cores: int
    rate: int
    seconds: int = 60
    cold: bool = False


@dataclass(frozen=True)
class Plan:
    """The first machine has the host and the last `visitors` have clients. The rest are relays."""

    machines: list[str]
    visitors: int
    clients_each: int
    begin: int
    runs: list[Run]

    def start_of(self, index: int) -> int:
        around = STARTING + WARMING + RESTING + TIMEOUT + 1
        before = sum(around + run.seconds for run in self.runs[:index])
        return self.begin + FOUNDING + JOINING + before

    def load_of(self, index: int) -> int:
        return self.start_of(index) + STARTING + WARMING + RESTING

    def role_of(self, number: int) -> str:
        if number == 0:
            return "host"
        if number >= len(self.machines) - self.visitors:
            return "visitors"
        return "near" if number <= NEAR else "far"


class Share:
    """Prints a line of JSON for each run."""

    def __init__(self, plan: Plan, number: int, folder: Path, programs: Path) -> None:
        self._plan = plan
        self._number = number
        self._role = plan.role_of(number)
        self._folder = folder
        self._programs = programs
        self._network = folder / "network.toml"
        self._processes = Processes(folder)

    async def run(self) -> None:
        try:
            await self._found()
            for index, run in enumerate(self._plan.runs):
                await sleep_until(self._plan.start_of(index))
                work = {"host": self._host, "visitors": self._visit}.get(self._role, self._relay)
                usage, result = await asyncio.gather(self._measure(index, run), work(index, run))
                record = {"run": index, "machine": self._number, "role": self._role, **vars(run)}
                print(json.dumps(record | usage | result, separators=(",", ":")), flush=True)
        finally:
            self._processes.stop()

    async def _found(self) -> None:
        plan = self._plan
        authority = f"{plan.machines[1]}:{AUTHORITY}"
        options = flags(relays=NEAR, period="1h", folder=self._folder)
        options += ["--own=0"] if self._number == 1 else []
        self._network.write_bytes(await self._crowd("found", authority, *options))
        await sleep_until(plan.begin)
        if self._number == 1:
            self._daemon("authority-0", "authority", *flags(listen=authority))
        listen = flags(listen=f"{plan.machines[self._number]}:{RELAY}")
        if self._role == "near":
            self._daemon("relay", "relay", *listen)
        elif self._role == "far":
            await sleep_until(plan.begin + FOUNDING)
            # That is five times the weight of a relay that declares nothing.
            self._daemon("relay", "relay", *listen, "--bandwidth=1GB/s")
        elif self._role == "host":
            # Left free, it would be woken on the host's own core.
            others = _held_to(_cpus()[: -max(run.cores for run in plan.runs)])
            self._processes.start("backend", *others, tool("origin"), "--ports", BACKEND)
            self._daemon("host", "serve", *flags(port=f"80=127.0.0.1:{BACKEND}"))
            await sleep_until(plan.begin + FOUNDING)
            if not (self._folder / "host.out").read_text():
                raise TimeoutError("the host was not reachable through the near relays")

    async def _crowd(self, *words: object) -> bytes:
        return await output_of(self._programs / "tools/crowd", *words, f"--run={self._plan.begin}")

    def _daemon(self, name: str, *words: str, cores: int = 0) -> None:
        held = _held_to(_cpus()[-cores:]) if cores else []
        common = flags(network=self._network, state=self._folder / name)
        self._processes.start(name, *held, self._programs / "lanternhouse", *words, *common)

    def _kill(self, role: str) -> None:
        for process in self._processes.of_role(role):
            self._processes.lose(process, silently=False)
            process.child.wait()

    async def _relay(self, index: int, run: Run) -> dict[str, Any]:
        await sleep_until(self._plan.start_of(index + 1))
        return {}

    async def _host(self, index: int, run: Run) -> dict[str, Any]:
        """A new process with a new service, behind the same guards."""
        self._kill("host")
        state, config = self._folder / "host", self._folder / "host.toml"
        await self._crowd("address", index, *flags(key=state / f"keys/s{index}.key"))
        ports = f'ports = {{ 80 = "127.0.0.1:{BACKEND}" }}'
        config.write_text(f'[[service]]\nname = "s{index}"\n{ports}\n')
        self._daemon("host", "serve", *flags(config=config, threads=run.cores), cores=run.cores)
        pid = self._processes.running["host"].child.pid

        async def used() -> tuple[float, int]:
            words = "status", "--json", *flags(state=state)
            status = json.loads(await output_of(self._programs / "lanternhouse", *words))
            return cpu_seconds([pid]), status["services"][0]["joined"]

        await sleep_until(self._plan.load_of(index) - 1)
        before = await used()
        await sleep_until(self._plan.start_of(index + 1) - 1)
        seconds, joined = (now - then for now, then in zip(await used(), before))
        cost = round(1e6 * seconds / max(1, joined))
        return {"joined": joined, "us_a_join": cost, "processor": hardware()["cpu"]}

    async def _visit(self, index: int, run: Run) -> dict[str, Any]:
        plan = self._plan
        self._kill("client")
        first = FIRST_SOCKS + (len(plan.machines) - 1 - self._number) * plan.clients_each
        ports = range(first, first + plan.clients_each)
        for port in ports:
            name, socks = f"client-{index}-{port}", flags(socks=f"127.0.0.1:{port}")
            if run.cold:
                self._daemon(name, "client", *socks, "--http=off")
            else:
                revisit = self._programs / "tools/revisit"
                self._processes.start(name, revisit, *socks, *flags(network=self._network))
        service = Service((await self._crowd("address", index)).decode().strip(), BACKEND)

        def offer(rate: int, seconds: int) -> Load:
            count = len(range(self._number % plan.visitors, rate * seconds, plan.visitors))
            each, fresh = count / seconds, int(run.cold)
            return Load(ports, [service], rate=each, count=count, timeout=TIMEOUT, fresh=fresh)

        await sleep_until(plan.start_of(index) + STARTING)
        warming = offer(min(run.rate, WARMING_RATE), WARMING)
        await sleep_until(plan.load_of(index))
        visits = await asyncio.to_thread(offer(run.rate, run.seconds).wait)
        warming.wait()
        waits = Counter(math.ceil(100 * each.time_to("first_byte")) for each in visits if each.ok)
        return {"outcomes": outcomes(visits), "centiseconds": waits}

    async def _measure(self, index: int, run: Run) -> dict[str, Any]:
        """CPU in the second half of the load."""
        half = run.seconds / 2
        await sleep_until(self._plan.load_of(index) + half)
        self._processes.measure()
        began = time.monotonic()
        await asyncio.sleep(half)
        usage, seconds = self._processes.measure(), time.monotonic() - began
        return {
            "cpu": {role: round(used / seconds, 2) for role, used in usage["cpu"].items()},
            "busy": round(usage["busy"] / usage["total"], 2),
            "crashed": usage["crashed"],
        }


def _cpus() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def _held_to(cpus: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus))]
