"""What a machine hands in: one small file, made from its working folder."""

import json
import lzma
from collections import Counter
from pathlib import Path
from typing import Any

Record = dict[str, Any]
LOG_LINES = 8


def read_lines(path: Path) -> list[Record]:
    """A last line that is still being written is left out."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def joined_spans(events: list[Record]) -> list[Record]:
    """The history checker joins a relay's touching spans, so they need not travel apart."""
    latest: dict[str, Record] = {}
    kept = []
    for event in events:
        before = latest.get(event.get("relay", ""))
        if before and event["start"] <= before["end"]:
            before["end"] = event["end"]
            continue
        kept.append(event)
        if event["kind"] == "sure":
            latest[event["relay"]] = event
    return kept


def complaints(folder: Path) -> list[tuple[str, int]]:
    lines = Counter(
        f"{log.stem.split('-')[0]}:{line.partition(' ')[2][:200]}"
        for log in folder.glob("*.log")
        if log.stem != "site"
        for line in log.read_text(errors="replace").splitlines()
        if " info" not in line[:40].lower()
    )
    return lines.most_common(LOG_LINES)


def pack(folder: Path, file: Path) -> None:
    roles = "machine", "crowd", "host", "flooded", "flood"
    outputs = {
        role: [
            line
            for path in folder.glob("*.out")
            if path.stem.split("-")[0] == role
            for line in read_lines(path)
        ]
        for role in roles
    }
    history = [event for path in folder.glob("*.history") for event in read_lines(path)]
    whole = outputs | {"history": joined_spans(history), "complaints": complaints(folder)}
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(lzma.compress(json.dumps(whole, separators=(",", ":")).encode()))


def unpack(file: Path) -> Record:
    return dict(json.loads(lzma.decompress(file.read_bytes())))
