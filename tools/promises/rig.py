"""What every part of one machine's share needs: its place in the run, its keys and its record."""

import asyncio
import hashlib
import hmac
import random
import subprocess
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from daemons import Daemon
from layout import Layout, machine_of
from recorder import Recorder, write_durably
from scenes import Script

Work = Coroutine[Any, Any, None]


def key_file(kind: str, secret: bytes) -> bytes:
    """As in docs/protocol/crypto.md."""
    parts = b"key file checksum", kind.encode()
    message = b"lanternhouse" + b"".join(len(part).to_bytes(8) + part for part in parts)
    checksum = hmac.digest(secret, message, "sha256")[:4]
    return f"lanternhouse-secret-key 1 {kind} {secret.hex()} {checksum.hex()}\n".encode()


async def output_of(*words: object) -> str:
    """Leaves the process's own complaints on standard error."""
    child = await asyncio.create_subprocess_exec(*map(str, words), stdout=subprocess.PIPE)
    return (await child.communicate())[0].decode()


@dataclass
class Rig:
    addresses: list[str]
    number: int
    port: int
    seed: int
    period: int
    load: float
    layout: Layout
    script: Script
    programs: Path
    folder: Path
    scratch: Path
    """Empty at each start."""
    logs: Path
    recorder: Recorder
    origin: float
    """When this machine first started."""
    tasks: asyncio.TaskGroup
    daemons: dict[str, Daemon] = field(default_factory=dict)
    _spawned: set[asyncio.Task[None]] = field(default_factory=set)
    _known: dict[str, asyncio.Task[str]] = field(default_factory=dict)

    @property
    def program(self) -> Path:
        return self.programs / "lanternhouse"

    @property
    def network(self) -> Path:
        return self.folder / "network.toml"

    @property
    def address(self) -> str:
        return self.addresses[self.number]

    def own(self, names: list[str]) -> list[str]:
        return [name for name in names if machine_of(name) == self.number]

    def seconds_left(self) -> float:
        """Until the load stops."""
        return self.origin + self.script.end - time.time()

    async def sleep_until(self, at: float) -> None:
        await asyncio.sleep(self.origin + at - time.time())

    def spawn(self, work: Work) -> None:
        task = self.tasks.create_task(work)
        self._spawned.add(task)
        task.add_done_callback(self._spawned.discard)

    def cancel(self) -> None:
        for task in self._spawned:
            task.cancel()

    async def keep_starting(self, rate: float, work: Callable[[], Work]) -> None:
        """At random moments, however long the earlier ones take."""
        while self.seconds_left() > 0:
            self.spawn(work())
            await asyncio.sleep(random.expovariate(rate * self.load))

    def daemon(self, name: str, *words: object) -> Daemon:
        command = [self.program, *words, f"--network={self.network}"]
        self.daemons[name] = Daemon(name, command, self.folder / name, self.logs)
        return self.daemons[name]

    def give_key(self, path: Path, kind: str, name: str) -> None:
        """Keys come from the seed, so that machines need tell each other nothing."""
        if not path.exists():
            path.parent.parent.mkdir(mode=0o700, exist_ok=True)
            secret = hashlib.sha256(f"{self.seed} {name}".encode()).digest()
            write_durably(path, key_file(kind, secret))

    async def lantern(self, service: str) -> str:
        if service not in self._known:
            self.give_key(self.scratch / f"keys/{service}.key", "service", service)
            words = "service", "key", service, f"--state={self.scratch}"
            self._known[service] = asyncio.create_task(output_of(self.program, *words))
        return (await asyncio.shield(self._known[service])).strip()
