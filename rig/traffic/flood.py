"""Introductions to one service, from tools/flood."""

import math

from ..process import Process
from ..scenario import Traffic
from ..software import Lanternhouse
from ..station import Station

MOST_RATE = 500
"""For one process."""


def start(station: Station, traffic: Traffic) -> None:
    if traffic.kind != "flood" or not traffic.rate:
        return
    plan = station.run.plan
    machines = [node.machine for node in plan.of_role("client", traffic.from_)]
    machines = list(
        {each.number: each for each in machines or plan.of_group(traffic.from_)}.values()
    )
    count = max(math.ceil(traffic.rate / MOST_RATE), min(traffic.count, len(machines)))
    for index in range(count):
        if machines[index % len(machines)] == station.machine and traffic.at_s > station.run.now():
            station.request(_flood(station, traffic, index, count))


async def _flood(station: Station, traffic: Traffic, index: int, count: int) -> None:
    def part(total: float) -> int:
        return len(range(index, math.ceil(total), count))

    run = station.run
    assert isinstance(run.software, Lanternhouse)
    (service,) = run.plan.first_targets(traffic, 1)
    flags = {
        "network": station.network_file,
        "rate": max(1, part(traffic.rate)),
        "duration": f"{math.ceil(station.until(traffic) - traffic.at_s)}s",
        "clients": max(1, part(traffic.count)),
        "solvers": part(traffic.solvers),
        "pulse-ms": traffic.pulse_ms,
        "rest-ms": traffic.rest_ms,
    }
    command = [run.software.flood, await run.software.address(service)]
    command += [f"--{name}={value}" for name, value in flags.items()]
    name = f"flood-{run.scenario.traffic.index(traffic)}-{index}"
    await run.sleep_until(traffic.at_s)
    host = run.plan.host_of(service)
    seen = {"name": traffic.name, "service": service, "host": host and host.name, "answer": {}}
    with station.recorder.during("flood", **seen) as event:
        # With 1 it says that some introductions were lost, which its account shows.
        process = Process(station, name, command, ends=(0, 1)).start()
        await process.ended()
        event["answer"] = next(iter(process.take_lines()), {})
