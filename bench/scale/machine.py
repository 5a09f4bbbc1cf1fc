"""One machine's share of a run."""

import asyncio
import dataclasses
import itertools
import json
import math
import os
import random
import sys
import time
from pathlib import Path

from plan import SLICE, Plan
from processes import Process, Processes, bytes_moved, flags, output_of, sleep_until

HISTORY = Path(__file__).resolve().parents[2] / "tools/history/history"
QUIET_BEFORE = 45
"""Seconds before the traffic is in full by which every client and service has started."""
DRAIN = 40
"""Seconds for the last visits to end."""
WITNESS_SERVICES = 3
MOST_WATCHED = 64
"""Relays on a machine whose health goes into the history."""
SOCKS, SITE, FIRST_RELAY = 20, 21, 30
"""Ports, from the plan's first. The authorities have those before."""


class Machine:
    def __init__(self, plan: Plan, number: int, folder: Path, programs: Path) -> None:
        self._plan = plan
        self._number = number
        self._folder = folder
        self._lanternhouse = programs / "lanternhouse"
        self._crowd = programs / "tools/crowd"
        self._flood = programs / "tools/flood"
        self._network = folder / "network.toml"
        self._processes = Processes(folder)
        self._relay_numbers = itertools.count()
        self._records = (folder / "machine.out").open("a", buffering=1)

    async def run(self) -> None:
        plan = self._plan
        unnamed = dataclasses.replace(plan, machines=[""] * len(plan.machines))
        self._note(plan=dataclasses.asdict(unnamed), number=self._number, cores=os.cpu_count())
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(work) for work in (self._measure(), self._start())]
                await sleep_until(plan.end + DRAIN)
                for task in tasks:
                    task.cancel()
        finally:
            self._processes.stop()

    async def _start(self) -> None:
        plan = self._plan
        await self._found()
        relays = []
        count = plan.share(plan.relays, self._number)
        for _ in range(count):
            relays.append(self._start_relay())
            await asyncio.sleep(min(0.2, 20 / count))
        while relays and not (await self._status(relays[0])).get("healthy"):
            await asyncio.sleep(2)
        self._note(usable=time.time())
        self._start_crowds(f"{max(0, int(plan.begin - QUIET_BEFORE - time.time()))}s")
        work = [self._churn(), self._survey()] if relays else []
        await asyncio.gather(*work, *([self._witness()] if self._number in plan.witnesses else []))

    async def _found(self) -> None:
        plan = self._plan
        homes = [plan.authority_machine(i) for i in range(plan.authorities)]
        addresses = [f"{plan.machines[home]}:{plan.port + i}" for i, home in enumerate(homes)]
        own = [i for i, home in enumerate(homes) if home == self._number]
        # One machine that is late must not keep the network from opening.
        founders = math.ceil(0.98 * plan.relays)
        options = flags(
            run=plan.begin, relays=founders, period=f"{plan.period}s", folder=self._folder
        )
        owned = [f"--own={i}" for i in own]
        self._network.write_bytes(
            await output_of(self._crowd, "found", *addresses, *options, *owned)
        )
        for i in own:
            self._daemon(f"authority-{i}", "authority", *flags(listen=addresses[i]))

    def _daemon(self, name: str, *words: str) -> Process:
        common = flags(network=self._network, state=self._folder / name)
        return self._processes.start(name, self._lanternhouse, *words, *common)

    def _start_relay(self) -> Process:
        number = next(self._relay_numbers)
        address = f"{self._plan.machines[self._number]}:{self._plan.port + FIRST_RELAY + number}"
        return self._daemon(f"relay-{number}", "relay", *flags(listen=address))

    def _start_crowds(self, ramp: str) -> None:
        plan = self._plan
        common = flags(
            network=self._network,
            run=plan.begin,
            services=plan.services,
            hosts=plan.hosts,
            ramp=ramp,
        )
        for host in plan.hosts_on(self._number):
            name = f"host-{host}" if host < plan.hosts else "flooded"
            own = flags(number=host, state=self._folder / name)
            self._processes.start(name, self._crowd, "host", *common, *own)
        for i, clients in enumerate(plan.crowds_on(self._number)):
            part = clients / plan.clients
            own = flags(
                clients=clients,
                begin=plan.begin,
                duration=f"{plan.duration}s",
                visits=plan.visits * part,
                dead=plan.dead * part,
                flooded=plan.flooded * part,
                chats=round(plan.chats * part),
                cut_hosts=len(plan.cut) * plan.hosts_each,
            )
            self._processes.start(f"crowd-{i}", self._crowd, "visit", *common, *own)

    async def _churn(self) -> None:
        await sleep_until(self._plan.begin - SLICE)
        relays = self._processes.of_role("relay")
        self._record_history(
            "relays", "--relay", *(self._folder / relay.name for relay in relays[:MOST_WATCHED])
        )
        while self._plan.churn:
            await asyncio.sleep(random.expovariate(len(relays) * self._plan.churn / 3600))
            silently = random.random() < 0.5
            self._processes.lose(random.choice(self._processes.of_role("relay")), silently)
            self._start_relay()
            self._note(replaced="silent" if silently else "killed")

    async def _survey(self) -> None:
        while True:
            for relay in self._processes.of_role("relay")[:1]:
                status = await self._status(relay)
                self._note(relay={key: status.get(key) for key in ("links", "circuits", "trouble")})
            await asyncio.sleep(6 * SLICE)

    def _record_history(self, name: str, *words: object) -> None:
        options = flags(
            period=self._plan.period, seconds=self._plan.end - time.time(), rate=1, pause=10
        )
        file = self._folder / f"{name}.history"
        self._processes.start(
            f"recorder-{name}", sys.executable, HISTORY, "record", file, *options, *words
        )

    async def _witness(self) -> None:
        """Ordinary processes, as a check on the crowd. Their circuits cross the whole network."""
        plan = self._plan
        site = self._folder / "site"
        site.mkdir()
        (site / "page").write_bytes(page := random.randbytes(10_000))
        server = ["-m", "http.server", *flags(bind="127.0.0.1", directory=site), plan.port + SITE]
        self._processes.start("site", sys.executable, *server)
        service = '[[service]]\nname = "s{}"\nports = {{ 80 = "127.0.0.1:{}" }}\n'
        config = self._folder / "serve.toml"
        config.write_text(
            "".join(service.format(i, plan.port + SITE) for i in range(WITNESS_SERVICES))
        )
        host = self._daemon("serve", "serve", *flags(config=config))
        socks = f"127.0.0.1:{plan.port + SOCKS}"
        client = self._daemon(f"client-{self._number}", "client", *flags(socks=socks, http="off"))
        idle = self._daemon("idle", "client", *flags(socks="off", http="off"))

        await sleep_until(plan.begin)
        self._record_history(
            "witness", "--host", self._folder / host.name, "--client", self._folder / client.name
        )
        await self._start_flood()
        address = json.loads(await self._ask_status(host))["services"][0]["address"]
        async with asyncio.TaskGroup() as group:
            group.create_task(self._watch_idle(idle))
            for due in range(math.ceil(time.time()), plan.end, 2):
                await sleep_until(due + random.random())
                group.create_task(self._curl(socks, address, page))

    async def _watch_idle(self, idle: Process) -> None:
        """It looks each minute, since a connection that closes takes its count with it."""
        first, since = await bytes_moved(idle), time.time()
        latest = dict(first)
        while (left := self._plan.end - time.time()) > 0:
            await asyncio.sleep(min(left, 6 * SLICE))
            latest |= await bytes_moved(idle)
        moved = sum(latest.values()) - sum(first.values())
        self._note(idle_bytes_a_second=round(moved / (time.time() - since)))

    async def _start_flood(self) -> None:
        plan = self._plan
        if not plan.flood:
            return
        address = await output_of(self._crowd, "address", plan.services, *flags(run=plan.begin))
        rate = math.ceil(plan.flood / 60 / len(plan.witnesses))
        options = flags(network=self._network, rate=rate, clients=1, duration=f"{plan.duration}s")
        self._processes.start("flood", self._flood, address.decode().strip(), *options)

    async def _curl(self, socks: str, address: str, page: bytes) -> None:
        """With new credentials each time, so that every visit is cold."""
        when = int(time.time() // SLICE * SLICE)
        proxy = f"socks5h://{random.getrandbits(64)}:x@{socks}"
        words = [
            "-s",
            "-m",
            35,
            "-x",
            proxy,
            "-w",
            " %{time_starttransfer}",
            f"http://{address}/page",
        ]
        body, _, wait = (await output_of("curl", *words)).rpartition(b" ")
        failure = "failed" if page.startswith(body) else "wrong_bytes"
        outcome = str(math.ceil(100 * float(wait))) if body == page else failure
        self._note(counts=[[when, "curl", {"started": 1, outcome: 1}]])

    async def _ask_status(self, process: Process) -> bytes:
        state = self._folder / process.name
        return await output_of(self._lanternhouse, "status", "--json", *flags(state=state))

    async def _status(self, process: Process) -> dict[str, object]:
        return dict(json.loads(await self._ask_status(process)))

    async def _measure(self) -> None:
        while True:
            current = int(time.time() // SLICE * SLICE)
            await sleep_until(current + SLICE)
            self._note(slice=current, usage=self._processes.measure())

    def _note(self, **record: object) -> None:
        print(json.dumps({"slice": int(time.time() // SLICE * SLICE)} | record), file=self._records)
