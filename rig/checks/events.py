"""Reads logs. Each event has `kind`, `machine`, and `start` and `end` in seconds since 1970."""

import json
import lzma
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

Event = dict[str, Any]


def read_log(places: Iterable[Path]) -> list[Event]:
    """Files, or folders with logs at any depth, as one. A line that was torn is left out."""
    events = []
    for place in places:
        for path in place.rglob("events.jsonl*") if place.is_dir() else [place]:
            content = path.read_bytes()
            for line in (lzma.decompress(content) if path.suffix == ".xz" else content).split(
                b"\n"
            ):
                with suppress(ValueError):
                    events.append(json.loads(line))
    return sorted(events, key=start_of)


def start_of(event: Event) -> float:
    return float(event["start"])


def end_of(event: Event) -> float:
    return float(event["end"])


def span(event: Event) -> tuple[float, float]:
    return event["start"], event["end"]


def of_kind(events: Iterable[Event], *kinds: str) -> list[Event]:
    return [event for event in events if event["kind"] in kinds]


def grouped(events: Iterable[Event], key: str) -> defaultdict[Any, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[event[key]].append(event)
    return groups
