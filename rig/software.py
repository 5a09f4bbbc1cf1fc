"""What the rig needs of the network under test, and how Lanternhouse gives it."""

import asyncio
import math
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING

from .plan import Node
from .process import Process, wrong_by
from .scenario import Role

if TYPE_CHECKING:
    from .station import Station

FOUNDERS = 0.98
"""The share of the relays that a network waits for. A late machine must not keep it shut."""


class Software(ABC):
    """The processes that it returns have not been started."""

    ours = False
    """It has control sockets, half-closed streams and PROXY headers, and our promises apply."""

    @abstractmethod
    def describe(self) -> str:
        ...

    @abstractmethod
    async def found(self, station: "Station") -> None:
        """Gives that machine what it needs to join. It may have been here before."""

    @abstractmethod
    async def until_open(self, station: "Station") -> None:
        """Waits until clients and hosts had better start."""

    @abstractmethod
    def listener(self, station: "Station", node: Node) -> Process:
        """An authority or a relay."""

    @abstractmethod
    async def host(
        self, station: "Station", name: str, backends: Mapping[int, int], clock_error: int = 0
    ) -> Process:
        """Port 80 of each service, which is known by its number, leads to a port on loopback."""

    @abstractmethod
    def client(self, station: "Station", name: str, port: int, clock_error: int = 0) -> Process:
        """SOCKS5 is on that port, and the HTTP proxy on the next."""

    @abstractmethod
    async def address(self, service: int) -> str:
        ...


class Lanternhouse(Software):
    """Keys follow from `secret`, so that machines need tell each other nothing."""

    ours = True

    def __init__(self, programs: Path, secret: object) -> None:
        self.program = programs / "lanternhouse"
        self.flood = programs / "tools/flood"
        self._crowd = programs / "tools/crowd"
        self._secret = f"--run={secret}"
        self._addresses: dict[int, asyncio.Task[str]] = {}

    def describe(self) -> str:
        return subprocess.check_output([self.program, "--version"], text=True).strip()

    def crowd(self, command: object, *words: object) -> list[str]:
        return [str(self._crowd), str(command), self._secret, *map(str, words)]

    async def found(self, station: "Station") -> None:
        plan = station.run.plan
        authorities = plan.of_role("authority")
        own = [f"--own={node.number}" for node in authorities if node.machine == station.machine]
        relays = sum(node.start_s == -math.inf for node in plan.of_role("relay"))
        size = f"--relays={math.ceil(FOUNDERS * relays)}", f"--period={station.run.period}s"
        cards = [node.endpoint for node in authorities]
        words = self.crowd("found", *cards, *size, *own, f"--folder={station.folder}")
        station.network_file.write_text(await _output(words))

    async def until_open(self, station: "Station") -> None:
        for relay in station.of_role("relay")[:1]:
            await relay.until(lambda status: status["healthy"], -station.run.now())

    def listener(self, station: "Station", node: Node) -> Process:
        flags = [f"--listen={node.endpoint}"]
        if node.role == "relay" and (mbit := node.machine.group.relay_mbit):
            flags.append(f"--bandwidth={round(mbit * 125_000)}")
        return self._daemon(station, node.name, node.role, [node.role, *flags])

    async def host(
        self, station: "Station", name: str, backends: Mapping[int, int], clock_error: int = 0
    ) -> Process:
        config = await self.configure(station, name, backends)
        flags = [f"--config={config}", f"--threads={station.machine.group.host_threads}"]
        return self._daemon(station, name, "host", ["serve", *flags], clock_error)

    async def configure(self, station: "Station", host: str, backends: Mapping[int, int]) -> Path:
        """Writes a host's file of services, and their keys."""
        (station.folder / host).mkdir(mode=0o700, exist_ok=True)
        for service in backends:
            if not (key := station.folder / host / f"keys/s{service}.key").exists():
                await _output(self.crowd("address", service, f"--key={key}"))
        doors = {door for traffic in station.run.scenario.traffic for door in traffic.doors}
        more = early_data(self.program) if doors & {"socks-early", "get"} else ""
        entry = '[[service]]\nname = "s{}"\nports.80 = {{ backend = "127.0.0.1:{}", {} }}\n' + more
        config = station.scratch / f"{host}.toml"
        entries = (entry.format(*each, "proxy-header = true") for each in backends.items())
        config.write_text("".join(entries))
        return config

    def client(self, station: "Station", name: str, port: int, clock_error: int = 0) -> Process:
        doors = f"--socks=127.0.0.1:{port}", f"--http=127.0.0.1:{port + 1}"
        words = ["client", *doors, *_if_known(self.program, "client", "--extended-errors")]
        return self._daemon(station, name, "client", words, clock_error)

    async def address(self, service: int) -> str:
        if service not in self._addresses:
            self._addresses[service] = asyncio.create_task(_output(self.crowd("address", service)))
        return (await asyncio.shield(self._addresses[service])).strip()

    def _daemon(
        self, station: "Station", name: str, role: Role, words: list[str], clock_error: int = 0
    ) -> Process:
        places = f"--network={station.network_file}", f"--state={station.state_of(name)}"
        command = [self.program, *words, *places, *station.run.scenario.rig.flags.get(role, [])]
        return Process(station, name, command, wrong_by(clock_error) if clock_error else None)


def early_data(program: Path) -> str:
    """What a service's table needs, to offer it."""
    return "early-data = true\n" if _if_known(program, "serve", "--early-data") else ""


@cache
def _if_known(program: Path, command: str, flag: str) -> tuple[str, ...]:
    """Release 0.1.0, which later ones are compared with, does these things unasked."""
    known = subprocess.check_output([program, command, "--help"], text=True).split()
    return (flag,) if flag in known else ()


async def _output(words: list[str]) -> str:
    return await asyncio.to_thread(subprocess.check_output, words, text=True)
