"""Starts and finishes all that one machine does."""

import asyncio
import math
from contextlib import suppress

from . import faults, gauges, watch
from .plan import Node
from .process import Process
from .station import Station
from .traffic import comings, crowds, directory, flood
from .traffic.backends import open_backends
from .traffic.visitor import Visitor

GRACE = 10


async def boot(station: Station) -> None:
    run, group = station.run, station.machine.group
    station.recorder.note("boot")
    watch.start(station)
    station.spawn(gauges.keep_measuring(station))
    await run.software.found(station)
    place = run.plan.of_group([group.name]).index(station.machine)
    for i in range(place, group.busy_loops, group.count):
        station.spawn(_spin(station, f"loop-{group.name}-{i}"))

    nodes = station.own(list(run.plan.nodes.values()))
    nodes = [node for node in nodes if run.script.gone.get(node.name, math.inf) > run.now()]
    listeners = [node for node in nodes if node.port]
    for node in listeners:
        station.spawn(_start(station, node))
        await asyncio.sleep(
            min(0.05, 10 / len(listeners)) if node.start_s < run.now() < 0 else 0.001
        )
    await run.software.until_open(station)
    for node in nodes:
        if not node.port:
            station.spawn(_start(station, node))
    for traffic in run.scenario.traffic:
        for start in directory.start, flood.start, comings.start:
            start(station, traffic)
    faults.start(station)


async def finish(station: Station) -> None:
    """A crowd prints its last counts when it is told to stop."""
    if station.run.software.ours:
        for process in list(station.processes.values()):
            await watch.search(process)
    visitors = [each for each in station.of_role("client") if isinstance(each, crowds.Crowd)]
    with suppress(TimeoutError):
        async with asyncio.timeout(GRACE):
            await asyncio.gather(*(each.terminate() for each in visitors if not each.holds))
    crowds.collect(station)
    await station.stop()
    station.recorder.note("finish", load_ends=station.run.origin + station.run.end_s)


async def _start(station: Station, node: Node) -> None:
    software = station.run.software
    await station.run.sleep_until(node.start_s)
    if node.port:
        process = software.listener(station, node)
    elif node.is_crowd:
        process = crowds.make(station, node)
    elif node.role == "host":
        backends = open_backends(station, node.services)
        process = await software.host(station, node.name, backends, node.clock_error)
    else:
        visitor = Visitor(station, node.name, node.clock_error)
        visitor.carry(node)
        process = visitor.process
    process.start()
    if not node.is_crowd:
        watch.follow(process)


async def _spin(station: Station, name: str) -> None:
    await station.run.sleep_until(0)
    Process(station, name, ["sh", "-c", "while :; do :; done"]).start()
