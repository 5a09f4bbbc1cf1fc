"""Writes the event log: one JSON object a line, with `kind`, `machine`, `start` and `end`."""

import json
import lzma
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .disks import write_durably

Event = dict[str, Any]
FILE = "events.jsonl"
PACKING = {"id": lzma.FILTER_LZMA2, "preset": 6, "pb": 0, "nice_len": 273}
"""For text, and tight, since hundreds of machines' logs are fetched at once."""


class Log:
    """Lines reach the kernel at once, and the disk at each `sync`."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / FILE
        self._file = self._path.open("ab", buffering=0)
        # A power cut may have torn the last line.
        self._file.write(b"\n")

    def write(self, event: Event) -> None:
        self._file.write(json.dumps(event, separators=(",", ":")).encode() + b"\n")

    def sync(self) -> None:
        os.fdatasync(self._file.fileno())

    def compress(self) -> None:
        packed = lzma.compress(self._path.read_bytes(), filters=[PACKING])
        write_durably(self._path.with_name(f"{FILE}.xz"), packed)
        self._path.unlink()


class Recorder:
    """One machine's pen. With no machine, it is that of whoever runs them all."""

    def __init__(self, log: Log, machine: int | None) -> None:
        self._log = log
        self._machine = machine
        self.muted = False
        """A machine that has lost its power writes nothing more."""

    def note(self, kind: str, start: float | None = None, /, **fields: object) -> None:
        end = time.time()
        times = {"start": round(start or end, 4), "end": round(end, 4)}
        if not self.muted:
            self._log.write({"kind": kind, "machine": self._machine} | times | fields)

    @contextmanager
    def during(self, kind: str, /, **fields: object) -> Iterator[Event]:
        """Notes the block, even if it is cancelled. It may add fields."""
        start = time.time()
        try:
            yield fields
        finally:
            self.note(kind, start, **fields)
