"""What each daemon holds, and whether that levels off."""

import os
import re
import statistics
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from control import ask
from events import Event, of_kind
from lab import Lab, Node

LEAST_SUCCESS = 0.99
LEAST_SAMPLES = 12
ALL_RELAYS = "relays"


class Slack(NamedTuple):
    """A rise is noise if it is within either."""

    amount: float
    share: float


SLACK = {
    "memory_mib": Slack(0.25, 0.03),
    "open_files": Slack(3, 0.1),
    "disk_mib": Slack(0.25, 0.1),
    "descriptors": Slack(0, 0.1),
}


async def sample(lab: Lab) -> None:
    levels = {}
    for node in lab.nodes:
        # One that has crashed is reported when it is killed.
        if pid := node.pid:
            levels[node.name] = _levels(node, Path(f"/proc/{pid}"))
    statuses = [await ask(relay.state, "status") for relay in lab.named("relay")]
    # One relay's share changes with every ring, but the sum does not.
    held = sum(each["directory"]["descriptors"] for each in statuses if "error" not in each)
    lab.history.add("sample", time.time(), levels=levels | {ALL_RELAYS: {"descriptors": held}})


def _levels(node: Node, process: Path) -> dict[str, float]:
    """Memory leaves out mapped files, which are the program and the descriptor store."""
    anonymous = re.findall(r"RssAnon:\s*(\d+)", (process / "status").read_text())
    return {
        "memory_mib": sum(map(int, anonymous)) / 2**10,
        "open_files": len(os.listdir(process / "fd")),
        "disk_mib": sum(map(_size, node.stored())) / 2**20,
    }


def _size(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0  # It was being renamed into place.


def judge(events: Sequence[Event]) -> dict[str, Any]:
    """Compares the medians of the middle and last thirds, for each daemon that ran throughout."""
    samples = [event["levels"] for event in of_kind(events, "sample")]
    if len(samples) < LEAST_SAMPLES:
        return {"met": False, "faults": ["too few samples to judge"]}
    third = len(samples) // 3
    faults = [f"{each['node']} ended with {each['code']}" for each in of_kind(events, "crash")]
    worst: dict[str, dict[str, list[float]]] = defaultdict(dict)
    for name in sorted(set(samples[0]).intersection(*samples)):
        for measure in samples[0][name]:
            series = [each[name][measure] for each in samples]
            middle = round(statistics.median(series[third:-third]), 2)
            last = round(statistics.median(series[-third:]), 2)
            if last - middle > max(SLACK[measure].amount, SLACK[measure].share * middle):
                faults.append(f"{name}: {measure} rose from {middle} to {last}")
            role = worst[name.rstrip("0123456789")]
            if measure not in role or last - middle > role[measure][1] - role[measure][0]:
                role[measure] = [middle, last]
    # A network that does nothing is level too.
    if not samples[-1][ALL_RELAYS]["descriptors"]:
        faults.append("the relays hold no descriptors")
    work = {}
    over = of_kind(events, "sample")[-1]["start"]
    for kind in ("visit", "stream", "miss"):
        done = [each for each in of_kind(events, kind) if each["end"] < over]
        good = sum(each["outcome"] == each.get("expected", "ended") for each in done)
        work[kind] = f"{good} of {len(done)}"
        if not done or good < LEAST_SUCCESS * len(done):
            faults.append(f"{kind}: only {work[kind]} went as they should")
    return {
        "met": not faults,
        "faults": faults,
        "minutes": round((events[-1]["end"] - events[0]["start"]) / 60),
        "work": work | {"changes": len(of_kind(events, "change"))},
        "largest_rise_from_middle_to_last_third": worst,
    }
