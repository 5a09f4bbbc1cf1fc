"""An ordinary client, and the applications that visit through it."""

import asyncio
import itertools
import random
import socket
import subprocess
import time
from functools import partial

from ..log import Event
from ..plan import Node
from ..scenario import Door, Traffic
from ..software import Lanternhouse
from ..station import Station
from .doors import Refusal, enter, named_error
from .pump import End, Order
from .services import ABSENT, recent_mortal, reloaded

LEAST_REST = 1
"""After a download that failed."""


class Visitor:
    def __init__(self, station: Station, name: str, clock_error: int = 0) -> None:
        self._station = station
        self._port = next(station.proxy_ports)
        self._clock_error = clock_error
        self.process = station.run.software.client(station, name, self._port, clock_error)

    def carry(self, node: Node) -> None:
        """Starts that node's part of the traffic."""
        station, plan = self._station, self._station.run.plan
        station.visitors.append(self)
        for traffic in plan.scenario.traffic:
            rate, count = plan.part_of(traffic, node)
            services = list(itertools.chain(*plan.targets(traffic, daemons=True)))
            ranks = range(1, len(services) + 1)
            weights = list(itertools.accumulate(rank**-traffic.zipf for rank in ranks))
            visit = partial(self._visit_any, traffic, services, weights)
            if traffic.kind in ("visits", "dead", "streams"):
                station.spawn(station.at_rate(rate, traffic, visit))
            for _ in range(count if traffic.kind == "downloads" else 0):
                station.request(self._download(traffic, services, weights))

    async def visit(self, traffic: Traffic, service: int, due: float) -> bool:
        run, client = self._station.run, self.process
        address = await run.software.address(service)
        door = random.choice(traffic.doors)
        order = self._order(traffic, door)
        cold = door == "command" or random.random() < traffic.cold
        identity = order.tag if cold else f"{client.name}-{door}"
        host = run.plan.host_of(service)
        seen: Event = {"service": service, "address": address, "host": host and host.name}
        seen |= {"client": client.name, "run": client.run, "door": door, "identity": identity}
        seen |= {"tag": order.tag, "expected": order.down, "seconds": order.seconds, "error": None}
        if not client.is_ready():
            self._station.recorder.note("skipped", due, labels=self._labels(traffic, service))
            return False
        with self._station.network.entered():
            ours, theirs = socket.socketpair() if door == "command" else (socket.socket(), None)
        end = End(ours)
        command = self._connect_command(address, theirs) if theirs else None
        try:
            with end.watched():
                if not command:
                    proxy = "127.0.0.1", self._port + (not door.startswith("socks"))
                    await asyncio.get_running_loop().sock_connect(ours, proxy)
                await enter(end, door, address, identity, order)
                sent, expected = (f"{service} {order.tag} {way}" for way in ("up", "down"))
                fin = door != "get" and run.software.ours
                if random.random() < traffic.abandoned:
                    end.leave_after = order.down // 2
                await end.exchange(sent, order.up, expected, order.seconds, fin)
            if command:
                await judge_command(command, end, seen)
        except Refusal as refusal:
            seen["error"], end.ending = str(refusal), "refused"
        finally:
            if command:
                command.kill()
                command.communicate()
            seen |= end.account() | {"first_byte": end.first_byte}
            self._station.recorder.note("visit", due, labels=self._labels(traffic, service), **seen)
        return end.ending == "clean"

    async def _visit_any(
        self, traffic: Traffic, services: list[int], weights: list[float], due: float
    ) -> None:
        run = self._station.run
        if traffic.kind == "dead":
            service = ABSENT
        elif random.random() < traffic.mortal:
            service = recent_mortal(run)
        elif random.random() < traffic.reloaded:
            service = reloaded(run)
        else:
            (service,) = random.choices(services, cum_weights=weights)
        await self.visit(traffic, service, due)

    async def _download(self, traffic: Traffic, services: list[int], weights: list[float]) -> None:
        station = self._station
        (service,) = random.choices(services, cum_weights=weights)
        await station.run.sleep_until(traffic.at_s - random.uniform(0, station.lead_in(traffic)))
        while station.run.now() < station.until(traffic):
            whole = await self.visit(traffic, service, time.time())
            await asyncio.sleep(traffic.pause_s if whole else LEAST_REST)

    def _order(self, traffic: Traffic, door: Door) -> Order:
        (size,) = random.choices(traffic.sizes, traffic.weights or None)
        tag, upload = random.randbytes(8).hex(), 0 if door == "get" else traffic.upload
        if traffic.kind != "streams":
            return Order(tag, upload, size, 0, upload)
        left = max(0, self._station.until(traffic) - self._station.run.now())
        seconds = int(min(left, random.randint(traffic.seconds[0], traffic.seconds[-1])))
        return Order(tag, 0 if door == "get" else size, size, seconds, 0)

    def _labels(self, traffic: Traffic, service: int) -> list[str]:
        run = self._station.run
        host = run.plan.host_of(service)
        ends = filter(None, (host, run.plan.nodes.get(self.process.name)))
        if any(run.script.apart_from(node) <= run.now() for node in ends):
            return [traffic.name, "cut_off"]
        if traffic.kind != "visits":
            return [traffic.name]
        if not host:
            return ["mortal"]
        usual, rare = run.plan.popularity()
        rank = "popular" if service < usual else "usual" if service < rare else "rare"
        clocks = ("wrong_clock", self._clock_error), ("wrong_host_clock", host.clock_error)
        return [traffic.name, rank, *(label for label, error in clocks if error)]

    def _connect_command(self, address: str, theirs: socket.socket) -> "subprocess.Popen[bytes]":
        software = self._station.run.software
        assert isinstance(software, Lanternhouse)
        words = [str(software.program), "connect", f"{address}:80", f"--state={self.process.state}"]
        with theirs, self._station.network.entered():
            fd = theirs.fileno()
            return subprocess.Popen(words, stdin=fd, stdout=fd, stderr=subprocess.PIPE)


async def judge_command(command: "subprocess.Popen[bytes]", end: End, seen: Event) -> None:
    """`connect` tells a clean end from any other by its exit status alone."""
    if end.ending not in ("clean", "reset"):
        return
    end.ending = "abandoned"
    while command.poll() is None:
        await asyncio.sleep(0.02)
    end.ending = "reset" if command.returncode else "clean"
    if command.returncode and command.stderr:
        seen["complaint"] = command.stderr.read().decode().strip()
        if end.first_byte is None and (error := named_error(seen["complaint"])):
            raise Refusal(error)
