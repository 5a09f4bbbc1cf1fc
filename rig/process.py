"""One process under test, and what can be done to it and to its state folder."""

import asyncio
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .disks import write_durably

if TYPE_CHECKING:
    from .station import Station

Answer = dict[str, Any]
Files = dict[Path, bytes]
LONGEST_ANSWER = 1 << 26


class Process:
    """Its name begins with its role. If it `ends` by itself, any of those statuses is no crash."""

    def __init__(
        self,
        station: "Station",
        name: str,
        command: Sequence[object],
        environment: Mapping[str, str] | None = None,
        ends: Sequence[int] = (),
    ) -> None:
        self.station = station
        self.name = name
        self.role = name.partition("-")[0]
        self.state = station.state_of(name)
        self.log = station.run.logs / f"{name}.log"
        self.output = station.scratch / f"{name}.out"
        self.ends = ends
        self.id = ""
        """A relay's or an authority's, once it has been asked."""
        self.run = ""
        """Names the present process."""
        self.ready_text = b""
        self.holds = 0
        """How many faults keep it from running."""
        self._command = [*station.prefix, *map(str, command)]
        self._environment = os.environ | dict(environment or {})
        self._child: subprocess.Popen[bytes] | None = None
        self._read = 0
        station.processes[name] = self

    @property
    def pid(self) -> int | None:
        """While it runs."""
        return self._child.pid if self._child and self._child.poll() is None else None

    def start(self) -> "Process":
        self.run = random.randbytes(4).hex()
        self._read = 0
        with self.output.open("wb") as output, self.log.open("ab") as log:
            with self.station.network.entered():
                self._child = subprocess.Popen(
                    self._command, -1, None, subprocess.DEVNULL, output, log, env=self._environment
                )
        return self

    def send(self, number: signal.Signals) -> None:
        if self._child:
            self._child.send_signal(number)

    def freeze(self) -> None:
        """Returns once it has stopped."""
        self.send(signal.SIGSTOP)
        if pid := self.pid:
            os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill(self) -> None:
        self.reap()
        if self._child:
            # It takes CPU to end, and everything else here waits for that.
            os.setpriority(os.PRIO_PROCESS, self._child.pid, os.nice(0))
            self._child.kill()
            self._child.wait()
        self._child = None

    async def terminate(self) -> None:
        """Asks it to stop, and waits until it has."""
        usual, self.ends = self.ends, (0,)
        self.send(signal.SIGTERM)
        await self.ended()
        self.reap()
        self.ends = usual

    def reap(self) -> bool:
        """Whether it has just crashed, which goes in the log."""
        if not self._child or (status := self._child.poll()) is None:
            return False
        self._child = None
        if status not in self.ends:
            self.station.recorder.note("crash", node=self.name, status=status)
        return status not in self.ends

    def is_ready(self) -> bool:
        """A client has printed `ready`, or a host an address."""
        return bool(self.pid and (text := self.output.read_bytes()) and self.ready_text in text)

    async def ready(self) -> None:
        while not self.is_ready():
            await asyncio.sleep(0.05)

    async def ended(self) -> None:
        while self.pid:
            await asyncio.sleep(0.1)

    def take_lines(self) -> list[Answer]:
        """The lines of JSON that it has printed since the last call."""
        with self.output.open("rb") as output:
            output.seek(self._read)
            lines = output.read().split(b"\n")[:-1]
        self._read += sum(len(line) + 1 for line in lines)
        return list(map(json.loads, lines))

    async def ask(self, command: str, patience: float = 70, **fields: str) -> Answer:
        """Through its control socket."""
        try:
            async with asyncio.timeout(patience):
                path = self.state / "control.sock"
                reader, writer = await asyncio.open_unix_connection(path, limit=LONGEST_ANSWER)
                try:
                    writer.write(json.dumps({"command": command, **fields}).encode() + b"\n")
                    return dict(json.loads(await reader.readuntil()))
                finally:
                    writer.close()
        except TimeoutError:
            return {"error": "no_answer"}
        except (OSError, EOFError):
            return {"error": "not_running"}

    async def until(self, good: Callable[[Answer], object], seconds: float) -> Answer | None:
        """Its first status that passes the test, if one comes in time."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            status = await self.ask("status", seconds)
            if "error" not in status and good(status):
                return status
            await asyncio.sleep(0.2)
        return None

    def files(self) -> list[Path]:
        """All that it stores, but its keys."""
        paths = self.state.rglob("*")
        return [path for path in paths if path.is_file() and path.parent.name != "keys"]

    def snapshot(self) -> Files:
        """The files as a crash at this moment would leave them."""
        self.freeze()
        files = {path: path.read_bytes() for path in self.files()}
        if not self.holds:
            self.send(signal.SIGCONT)
        return files

    def restore(self, files: Files) -> None:
        self.station.recorder.note("loss", node=self.name)
        for path in self.files():
            path.unlink()
        for path, content in files.items():
            write_durably(path, content)

    def damage(self) -> None:
        """Changes a byte in every stored descriptor, and in much else."""
        self.station.recorder.note("loss", node=self.name)
        store = self.state / "descriptors.lmdb"
        content = bytearray(store.read_bytes())
        for place in range(8192 + random.randrange(500), len(content), 500):
            content[place] ^= 1
        write_durably(store, content)


def kill_together(processes: Sequence[Process]) -> None:
    for process in processes:
        process.send(signal.SIGSTOP)
    for process in processes:
        process.kill()


def wrong_by(seconds: int) -> dict[str, str]:
    """faketime's settings, without its wrapper process, which would take our signals.

    Monotonic clocks are left alone, as a wrong date leaves them.
    """
    return {
        "LD_PRELOAD": "/usr/$LIB/faketime/libfaketime.so.1",
        "FAKETIME": f"{seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        # A sanitizer's allocator would read the clock while faketime starts.
        **{
            name: os.getenv(name, "") + ":allocator_release_to_os_interval_ms=-1"
            for name in ("ASAN_OPTIONS", "TSAN_OPTIONS")
        },
    }
