"""A machine's record: one JSON object a line, each with `kind`, `machine`, `start` and `end`."""

import json
import lzma
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Recorder:
    """Lines reach the kernel at once, and the disk at each `sync`."""

    def __init__(self, path: Path, machine: int) -> None:
        self._path = path
        self._machine = machine
        self._file = path.open("ab", buffering=0)
        # A power cut may have torn the last line.
        self._file.write(b"\n")

    def note(self, kind: str, start: float | None = None, **fields: object) -> None:
        end = round(time.time(), 3)
        common = {"machine": self._machine, "start": round(start or end, 3), "end": end}
        self._file.write(json.dumps({"kind": kind} | common | fields).encode() + b"\n")

    def sync(self) -> None:
        os.fdatasync(self._file.fileno())

    def compress(self) -> None:
        packed = lzma.compress(self._path.read_bytes(), preset=1)
        write_durably(self._path.with_suffix(".xz"), packed)
        self._file.close()
        self._path.unlink()


def write_durably(path: Path, content: bytes) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def read_events(path: Path) -> Iterator[Event]:
    content = path.read_bytes()
    for line in (lzma.decompress(content) if path.suffix == ".xz" else content).splitlines():
        try:
            yield json.loads(line)
        except ValueError:
            continue
