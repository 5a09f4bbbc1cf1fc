"""One `lanternhouse` process, and what can be done to it and to its disk."""

import asyncio
import json
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from recorder import write_durably

Answer = dict[str, Any]


class Daemon:
    def __init__(self, name: str, command: Sequence[object], state: Path, logs: Path) -> None:
        self.name = name
        self.state = state
        self.log = logs / f"{name}.log"
        self.run = ""
        """Names the present process."""
        self._output = state.with_suffix(".out")
        self._copy = state.with_suffix(".copy")
        self._command = [*map(str, command), f"--state={state}", "--log-level=debug"]
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        self.run = random.randbytes(4).hex()
        with self._output.open("wb") as output, self.log.open("ab") as log:
            self._process = subprocess.Popen(self._command, stdout=output, stderr=log)

    def is_ready(self) -> bool:
        """A client has printed `ready`, or a host an address."""
        return self._process is not None and self._output.stat().st_size > 0

    def crash_status(self) -> int | None:
        return self._process.poll() if self._process else None

    def send(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)

    async def throttle(self, seconds: float, stopped: float, running: float) -> None:
        end = time.time() + seconds
        while time.time() < end:
            self.send(signal.SIGSTOP)
            await asyncio.sleep(stopped)
            self.send(signal.SIGCONT)
            await asyncio.sleep(running)

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    async def ask(self, patience: float, **request: str) -> Answer:
        try:
            async with asyncio.timeout(patience):
                reader, writer = await asyncio.open_unix_connection(self.state / "control.sock")
                try:
                    writer.write(json.dumps(request).encode() + b"\n")
                    return dict(json.loads(await reader.readuntil()))
                finally:
                    writer.close()
        except TimeoutError:
            return {"error": "unanswered"}
        except (OSError, EOFError):
            return {"error": "not_running"}

    async def copy_disk(self) -> None:
        self.send(signal.SIGSTOP)
        await asyncio.sleep(0.05)
        shutil.rmtree(self._copy, ignore_errors=True)
        for file in self.files():
            write_durably(self._copy / file.relative_to(self.state), file.read_bytes())
        self.send(signal.SIGCONT)

    def restore_disk(self) -> None:
        shutil.rmtree(self.state)
        shutil.copytree(self._copy, self.state)
        for file in self.files():
            write_durably(file, file.read_bytes())

    def empty_disk(self) -> None:
        for file in self.files():
            if file.parent.name != "keys":
                file.unlink()

    def damage_disk(self) -> None:
        """Changes a byte in every stored descriptor, and in much else."""
        store = self.state / "descriptors.lmdb"
        content = bytearray(store.read_bytes())
        for place in range(8192 + random.randrange(500), len(content), 500):
            content[place] ^= 1
        write_durably(store, content)

    def files(self) -> list[Path]:
        return [path for path in self.state.rglob("*") if path.is_file()]
