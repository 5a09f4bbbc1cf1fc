"""A history is JSON lines, one event each. The files of several machines may be read as one.

Every event has `kind`, `start` and `end`, in seconds since 1970. docs/faults.md lists the kinds.
"""

import json
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class History:
    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)

    def add(self, kind: str, start: float, **fields: Any) -> Event:
        event = {"kind": kind, "start": start, "end": time.time(), **fields}
        self._file.write(json.dumps(event) + "\n")
        return event

    @contextmanager
    def during(self, kind: str, **fields: Any) -> Iterator[Event]:
        """Record the block, even if it is cancelled. It may add fields, and they get the times."""
        start = time.time()
        try:
            yield fields
        finally:
            fields.update(self.add(kind, start, **fields))


def read(paths: Iterable[Path]) -> list[Event]:
    """A last line that was cut short, as by a power failure, is left out."""
    lines = [line for path in paths for line in path.read_text().split("\n")[:-1]]
    return sorted(map(json.loads, lines), key=start_of)


def start_of(event: Event) -> float:
    return float(event["start"])


def end_of(event: Event) -> float:
    return float(event["end"])


def of_kind(events: Iterable[Event], *kinds: str) -> list[Event]:
    return [event for event in events if event["kind"] in kinds]
