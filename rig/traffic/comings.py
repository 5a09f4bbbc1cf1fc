"""Hosts, services and clients that come and go."""

import asyncio
import itertools
import math
import random
import shutil
import signal
import time
from collections import deque
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress

from ..process import Process
from ..scenario import Traffic
from ..software import Lanternhouse
from ..station import Station
from .backends import open_backend, open_backends
from .directory import keep_publishing
from .services import LIFE, RELOAD_GAP, guests, mortals, reloaded
from .visitor import Visitor

RELOADED_KEPT = 3
GUEST_PATIENCE = 60


def start(station: Station, traffic: Traffic) -> None:
    plan = station.run.plan
    machines = plan.of_group(traffic.from_)
    if traffic.kind == "mortals" and station.machine in machines:
        station.spawn(_breed(station, traffic, machines.index(station.machine)))
    elif traffic.kind == "guests" and station.machine == machines[0]:
        services = guests()

        async def work(_due: float) -> None:
            await _entertain(station, traffic, next(services))

        station.spawn(station.at_rate(traffic.rate, traffic, work))
    elif traffic.kind == "reloads":
        host = plan.host_of(plan.first_targets(traffic, 1)[0])
        if host and host.machine == station.machine:
            station.spawn(_keep_reloading(station, host.name, host.services))


@asynccontextmanager
async def mortal_host(station: Station, services: Sequence[int]) -> AsyncIterator[Process]:
    """Afterwards nothing repairs its descriptors, so only the directories can keep them."""
    software = station.run.software
    addresses = [await software.address(service) for service in services]
    backends = {service: open_backend(station, service) for service in services}
    ports = {service: port for service, (port, _) in backends.items()}
    host = await software.host(station, f"mortal-{services[0]}", ports)
    host.log = station.run.logs / f"mortal-{station.machine.number}.log"
    try:
        yield host.start()
    finally:
        with station.recorder.during("death", addresses=addresses):
            discard(host)
        for _, listening in backends.values():
            listening.cancel()


def discard(process: Process) -> None:
    process.kill()
    shutil.rmtree(process.state, ignore_errors=True)
    del process.station.processes[process.name]


async def _breed(station: Station, traffic: Traffic, place: int) -> None:
    run = station.run
    at_s = math.ceil(max(run.now(), traffic.at_s - station.lead_in(traffic)) / LIFE) * LIFE
    while at_s + LIFE <= station.until(traffic):
        await run.sleep_until(at_s)
        services = mortals(run, traffic, place, at_s)
        async with mortal_host(station, services) as host:
            with suppress(TimeoutError):
                async with asyncio.timeout(LIFE - 1):
                    await host.ready()
                    life = random.uniform(1, 4)
                    await asyncio.wait_for(keep_publishing(host, services, 0.2), life)
        at_s += LIFE


async def _entertain(station: Station, traffic: Traffic, service: int) -> None:
    """A new host and a new client meet the lasting ones, and are killed without a word."""
    lasting = list(itertools.chain(*station.run.plan.targets(traffic, daemons=True)))
    caller = Visitor(station, f"caller-{service}")
    caller.process.start()
    async with mortal_host(station, [service]) as host:
        with suppress(TimeoutError):
            await asyncio.wait_for(
                asyncio.gather(host.ready(), caller.process.ready()), GUEST_PATIENCE
            )
        for visitor in [caller, *station.visitors]:
            await visitor.visit(traffic, service, time.time())
            await caller.visit(traffic, random.choice(lasting), time.time())
    discard(caller.process)


async def _keep_reloading(station: Station, name: str, lasting: Sequence[int]) -> None:
    """The host takes on one new service in each turn, and drops an old one."""
    run, software = station.run, station.run.software
    assert isinstance(software, Lanternhouse)
    while name not in station.processes:
        await asyncio.sleep(0.1)
    await station.processes[name].ready()
    standing = open_backends(station, lasting)
    passing: deque[tuple[int, int, asyncio.Task[None]]] = deque()
    for service in itertools.count(reloaded(run)):
        passing.append((service, *open_backend(station, service)))
        if len(passing) > RELOADED_KEPT:
            passing.popleft()[2].cancel()
        await software.configure(station, name, standing | {n: port for n, port, _ in passing})
        station.processes[name].send(signal.SIGHUP)
        station.recorder.note("reload", node=name)
        if service > reloaded(run):
            await asyncio.sleep(RELOAD_GAP - run.now() % RELOAD_GAP + 0.01)
