"""Publishing and fetching, through control sockets."""

import asyncio
import random
import time
from collections import deque
from collections.abc import Sequence

from ..plan import Machine
from ..process import Answer, Process
from ..scenario import Traffic
from ..station import Station
from .services import ABSENT, recent_mortal

MOST_FETCHING_MACHINES = 8
FORGETFUL, FETCHES_A_LIFE = 12, 12
ABSENT_SHARE = 0.1
"""Of the fetches that go to no lasting service."""
START_PATIENCE = 20


def start(station: Station, traffic: Traffic) -> None:
    if traffic.kind != "fetches" or not traffic.rate:
        return
    plan = station.run.plan
    services = plan.first_targets(traffic, traffic.count)
    for host in station.own(plan.of_role("host")):
        if own := [service for service in services if service in host.services]:
            station.spawn(_publish_throughout(station, traffic, host.name, own))
    machines = {node.machine.number: node.machine for node in plan.of_role("client", traffic.from_)}
    fetching: list[Machine] = list(machines.values())[:MOST_FETCHING_MACHINES]
    if station.machine in fetching:
        Fetching(station, traffic, services).start(traffic.rate / len(fetching))


async def fetch(client: Process, service: int, fresh: bool, name: str = "") -> None:
    """`fresh` says that this process has never fetched it."""
    run = client.station.run
    address = await run.software.address(service)
    start, process = time.time(), client.run
    answer = await client.ask("fetch", address=address)
    answer.pop("advice", None)
    seen = {"client": client.name, "run": process, "fresh": fresh, "absent": service == ABSENT}
    if host := run.plan.host_of(service):
        ends = filter(None, (host, run.plan.nodes.get(client.name)))
        apart = any(run.script.apart_from(node) <= run.now() for node in ends)
        seen["labels"] = [name, "cut_off"][: 1 + apart]
    client.station.recorder.note("fetch", start, address=address, answer=answer, **seen)
    if "directories" in answer:
        run.seats[service] = answer["directories"]


async def keep_publishing(host: Process, services: Sequence[int], pause: float) -> None:
    """One publish at a time for each service, and whatever the host publishes by itself."""

    async def publish(service: int) -> None:
        while True:
            start = time.time()
            await _note(
                host, "publish", start, service, await host.ask("publish", name=f"s{service}")
            )
            await asyncio.sleep(pause * random.uniform(0.5, 1.5))

    await host.ready()
    node = host.station.run.plan.nodes.get(host.name)
    async with asyncio.TaskGroup() as group:
        for service in services:
            group.create_task(publish(service))
        if not node or not node.is_crowd:
            group.create_task(_follow_acknowledgements(host, services))


async def _follow_acknowledgements(host: Process, services: Sequence[int]) -> None:
    """Those for the next period too, which are owed even if the host dies before it."""
    shown: dict[tuple[int, int], Answer] = {}
    while True:
        start = time.time()
        for status in (await host.ask("status")).get("services", []):
            service = int(status["name"][1:])
            for latest in status["acknowledgements"] if service in services else []:
                if shown.get((service, latest["period"])) != latest:
                    shown[service, latest["period"]] = latest
                    await _note(host, "status", start, service, latest)
        await asyncio.sleep(random.uniform(0.5, 1.5))


async def _note(host: Process, kind: str, start: float, service: int, answer: Answer) -> None:
    end, run = time.time(), host.station.run
    address = await run.software.address(service)
    host.station.recorder.note(kind, start, end=end, address=address, answer=answer)
    # Only a publish is known to have been signed after it began, however late its answer is read.
    if kind == "publish" and "error" not in answer:
        run.acknowledged[service] = start


async def _publish_throughout(
    station: Station, traffic: Traffic, host: str, services: Sequence[int]
) -> None:
    await station.run.sleep_until(traffic.at_s - station.lead_in(traffic))
    while host not in station.processes:
        await asyncio.sleep(0.1)
    await keep_publishing(station.processes[host], services, traffic.pause_s)


class Fetching:
    """Through the machine's first ordinary client, or else through one that does nothing more."""

    def __init__(self, station: Station, traffic: Traffic, services: Sequence[int]) -> None:
        self._station = station
        self._traffic = traffic
        self._services = services
        self._resting = deque(
            map(self._client, ["forgetful"] * FORGETFUL * bool(traffic.forgetful))
        )
        first = station.own(station.run.plan.of_role("client"))[0]
        self._lasting = self._client("fetcher").start().name if first.is_crowd else first.name

    def start(self, rate: float) -> None:
        station, traffic = self._station, self._traffic
        lives = rate * traffic.forgetful / FETCHES_A_LIFE
        station.spawn(station.at_rate(rate * (1 - traffic.forgetful), traffic, self._fetch))
        station.spawn(station.at_rate(lives, traffic, self._live_once))

    def _client(self, role: str) -> Process:
        station = self._station
        name = f"{role}-{station.machine.number}-{len(station.of_role(role))}"
        return station.run.software.client(station, name, next(station.proxy_ports))

    def _choose(self) -> int:
        if random.random() >= self._traffic.mortal:
            return random.choice(self._services)
        return ABSENT if random.random() < ABSENT_SHARE else recent_mortal(self._station.run)

    async def _fetch(self, _: float) -> None:
        if (client := self._station.processes.get(self._lasting)) and client.is_ready():
            await fetch(client, self._choose(), False, self._traffic.name)

    async def _live_once(self, _: float) -> None:
        """A client remembers what it has fetched, which could hide a directory's old revision."""
        if not self._resting:
            return
        client = self._resting.popleft().start()
        if await client.until(lambda status: status["healthy"], START_PATIENCE):
            async with asyncio.TaskGroup() as fetches:
                for service in {self._choose() for _ in range(FETCHES_A_LIFE)}:
                    fetches.create_task(fetch(client, service, True, self._traffic.name))
                    await asyncio.sleep(0.1)
        client.kill()
        if random.random() < 0.1:
            client.restore({})
        self._resting.append(client)
