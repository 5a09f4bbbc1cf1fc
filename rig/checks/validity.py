"""Why a run proves nothing, whatever the rules make of it."""

import math
from collections.abc import Iterator

from .events import Event, grouped
from .timeline import BLUR, Timeline

LATEST_FAULT = 10
"""Seconds by which a fault that others make may follow its place in the script."""


def reasons(timeline: Timeline) -> Iterator[str]:
    finished = {each["machine"] for each in timeline["finish"]}
    if missing := sorted(set(range(timeline.run["size"])) - finished):
        yield f"these machines did not finish: {missing}"
    for step in timeline.run["script"]:
        if not _happened(timeline, step):
            yield f"the fault '{step['action']}' at {step['at_s']:.0f} s did not happen"


def _happened(timeline: Timeline, step: Event) -> bool:
    start = timeline.origin + step["at_s"]
    ends = min((each["load_ends"] for each in timeline["finish"]), default=math.inf)
    end = ends if step["until_s"] is None else timeline.origin + step["until_s"]
    noted = {
        kind: [each for each in timeline[kind] if each["step"] == step["step"]]
        for kind in ("fault", "cut", "line", "storm")
    }
    outages = grouped((each for each in timeline.outages if "node" not in each), "machine")

    def seconds_out(machine: int, *actions: str) -> float:
        spans = [each for each in outages[machine] if each["action"] in actions]
        overlaps = (
            min(e["end"], end + LATEST_FAULT) - max(e["start"], start - BLUR) for e in spans
        )
        return float(sum(max(0, each) for each in overlaps))

    if step["action"] in ("line", "storm"):
        return any(each.get("complete", True) for each in noted[step["action"]])
    if step["action"] == "power":
        return all(seconds_out(machine, "power") for machine in step["machines"])
    if step["action"] in ("cut", "mute", "deafen"):
        machines = step["machines"] or [n for cut in noted["cut"] for n in cut["machines"]]
        least = max(0.5, (min(end, ends) - start - BLUR) / 2)
        return bool(machines) and all(seconds_out(n, "cut", "power") >= least for n in machines)
    spared = set(step["nodes"]) - {each["node"] for each in noted["fault"]}
    unpowered = {node for node in spared if seconds_out(timeline.machines[node], "power")}
    return bool(noted["fault"] or unpowered) and spared == unpowered
