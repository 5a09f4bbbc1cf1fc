"""Thousands of real clients, or a real host with thousands of services, in one process each."""

import asyncio
import json
import math
from typing import Any

from ..plan import FIRST_LISTENER, FOR_CROWDS, Node
from ..process import Process
from ..scenario import Traffic
from ..software import Lanternhouse
from ..station import Station


class Crowd(Process):
    finished = False

    def start(self) -> Process:
        self.finished = False
        return super().start()

    def kill(self) -> None:
        self.collect()
        super().kill()

    def collect(self) -> None:
        for line in self.take_lines():
            self.finished |= not line
            if line:
                self._number_relays(line.get("cases", []))
                self.station.recorder.note("crowd", node=self.name, **line)

    def _number_relays(self, cases: list[Any]) -> None:
        """Numbers take less of the log than addresses."""
        if cases:
            numbers = {n.endpoint: n.number for n in self.station.run.plan.of_role("relay")}
        for case in cases:
            case[-1] = [[numbers.get(relay, -1) for relay in relays] for relays in case[-1]]


def make(station: Station, node: Node) -> Process:
    run = station.run
    assert isinstance(run.software, Lanternhouse)
    flags = {
        "network": station.network_file,
        "begin": run.origin,
        "slice": run.scenario.rig.slice_s,
        "ramp": f"{station.ramp(node)}s",
    }
    if node.role == "host":
        words: list[object] = ["host"]
        flags |= {"first": node.services.start, "step": node.services.step, "number": node.number}
        flags |= {"services": len(node.services), "threads": node.machine.group.host_threads}
        flags["inquiries"] = _inquiry_port(station, node)
        flags["state"] = station.folder / node.name
    else:
        orders = _orders(station, node)
        words = ["visit", file := station.scratch / f"{node.name}.json"]
        file.write_text(json.dumps(orders))
    words += [f"--{name}={value}" for name, value in flags.items()]
    crowd = Crowd(station, node.name, run.software.crowd(*words))
    if node.role == "client" and orders["traffic"]:
        station.request(_until_finished(crowd))
    return crowd


def collect(station: Station) -> None:
    for process in station.processes.values():
        if isinstance(process, Crowd):
            process.collect()


async def _until_finished(crowd: Crowd) -> None:
    while not crowd.finished:
        await asyncio.sleep(0.2)


def _inquiry_port(station: Station, host: Node) -> int:
    """It is for UDP, so it takes no listener's."""
    return station.run.scenario.rig.port + FIRST_LISTENER + host.number


def _orders(station: Station, node: Node) -> dict[str, object]:
    """As tools/crowd/orders.cpp reads them."""
    plan, script, group = station.run.plan, station.run.script, node.machine.group
    hosts = {host.number: script.apart_from(host) for host in plan.of_role("host")}
    entries = [each for each in plan.scenario.traffic if each.kind in FOR_CROWDS]
    usual, rare = plan.popularity()
    apart = script.apart_from(node)
    return {
        "clients": node.clients,
        "wrong_clocks": group.wrong_clocks,
        "revisit": group.revisit,
        "usual": usual,
        "rare": rare,
        **({"apart_s": apart} if math.isfinite(apart) else {}),
        "hosts_apart_s": [pair for pair in hosts.items() if math.isfinite(pair[1])],
        "hosts": [
            (host.number, f"{host.machine.address}:{_inquiry_port(station, host)}")
            for host in plan.of_role("host")
            if host.is_crowd
        ],
        "traffic": [_entry(station, node, t) for t in entries if any(plan.part_of(t, node))],
    }


def _entry(station: Station, node: Node, traffic: Traffic) -> dict[str, object]:
    plan = station.run.plan
    rate, count = plan.part_of(traffic, node)
    by_rate = traffic.kind in ("visits", "dead")
    blocks = [
        {"service": block.start, "services": len(block), "host": host.number, "hosts": hosts}
        for block in plan.targets(traffic, daemons=False)
        if (host := plan.host_of(block.start)) and (hosts := host.machine.group.hosts)
    ]
    copied = "name", "kind", "at_s", "pause_s", "cold", "sizes", "zipf"
    return {key: getattr(traffic, key) for key in copied} | {
        "rate": rate * by_rate,
        "count": 0 if by_rate else count,
        "until_s": station.until(traffic),
        "lead_in_s": station.lead_in(traffic),
        "weights": traffic.weights or [1],
        "to": blocks,
    }
