"""A network run by `lanternhouse testnet`."""

import json
import os
import shutil
import signal
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .program import ask, assert_no_crash, eventually, run


@dataclass(frozen=True)
class Node:
    """A node as it was when the network was asked. `pid` is None while it is down."""

    name: str
    role: str
    id: str
    pid: int | None
    up: bool
    listen: str
    state: Path
    log: Path

    @property
    def port(self) -> int:
        return int(self.listen.rsplit(":", 1)[1])

    def status(self) -> Any:
        return ask("status", self.state)

    def empty_state(self) -> None:
        """Remove all that a stopped node has stored, except its keys."""
        for entry in self.state.iterdir():
            if entry.name != "keys":
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


class Network:
    """A node that ends other than by `kill`, `stop` or `down` fails the test."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.file = folder / "network.toml"
        self._ended: set[str] = set()

    def nodes(self, role: str | None = None) -> list[Node]:
        listed = json.loads(run("testnet", "status", self.folder, "--json").stdout)["nodes"]
        nodes = [Node(**n | {"state": Path(n["state"]), "log": Path(n["log"])}) for n in listed]
        return [node for node in nodes if role in (None, node.role)]

    def relays(self) -> list[Node]:
        return self.nodes("relay")

    def authorities(self) -> list[Node]:
        return self.nodes("authority")

    def node(self, name_or_id: str) -> Node:
        (node,) = [node for node in self.nodes() if name_or_id in (node.name, node.id)]
        return node

    def neighbours(self, source: str, prefix: Sequence[str] = ()) -> set[str]:
        """The names of the relays that have a link from that IP address."""
        command = [*prefix, "ss", "-Htn", "state", "established", "src", source]
        lines = subprocess.check_output(command, text=True).splitlines()
        ports = {int(line.split()[-1].rpartition(":")[2]) for line in lines}
        return {relay.name for relay in self.relays() if relay.port in ports}

    def signal(self, number: int, *nodes: Node) -> None:
        """Signal those of the nodes that are up, as nearly at once as can be."""
        names = {node.name for node in nodes}
        for node in self.nodes():
            if node.name in names and node.pid:
                os.kill(node.pid, number)

    def pause(self, *nodes: Node) -> None:
        self.signal(signal.SIGSTOP, *nodes)

    def resume(self, *nodes: Node) -> None:
        self.signal(signal.SIGCONT, *nodes)

    def kill(self, *nodes: Node) -> None:
        self._end(signal.SIGKILL, nodes)

    def stop(self, *nodes: Node) -> None:
        self._end(signal.SIGTERM, nodes)

    def start(self, *nodes: Node, **options: Any) -> None:
        run("testnet", "start", self.folder, *(node.name for node in nodes), **options)
        self._ended -= {node.name for node in nodes}

    def add(self, relays: int) -> list[Node]:
        run("testnet", "add", self.folder, "--relays", relays)
        return self.relays()[-relays:]

    def down(self) -> None:
        self._ended = {node.name for node in self.nodes()}
        run("testnet", "down", self.folder)

    def close(self) -> None:
        nodes = self.nodes()
        died = [node.log for node in nodes if not node.up and node.name not in self._ended]
        self.down()
        for node in nodes:
            assert_no_crash(node.log.read_text(errors="replace"), node.log)
        assert not died, f"nodes ended by themselves: {died}"

    def _end(self, number: int, nodes: tuple[Node, ...]) -> None:
        names = {node.name for node in nodes}
        self._ended |= names
        self.signal(number, *nodes)
        eventually(lambda: not any(n.up for n in self.nodes() if n.name in names), "nodes to end")
