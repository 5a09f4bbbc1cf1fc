"""Whether a run met the goals that its scenario states."""

import math
import re
from typing import Any

from .. import Refused
from ..checks.verdict import RULES
from ..scenario import Goal, Scenario
from .waits import Outcomes, Requests

PERCENTILE = re.compile(r"(whole_)?p([0-9.]+)_s")


def check_goals(scenario: Scenario) -> None:
    """Before the run, so that a slip of the pen does not waste it."""
    if unknown := set(scenario.rig.rules) - RULES.keys():
        raise Refused(f"there is no rule '{min(unknown)}'")
    for goal in scenario.goals:
        known = goal.measure in ("success", "served_per_s") or goal.measure.startswith("share:")
        if not goal.value and not (goal.group and (known or PERCENTILE.fullmatch(goal.measure))):
            raise Refused("a goal needs a 'value', or a 'group' and a known 'measure'")
        if goal.at_least is None and goal.at_most is None:
            raise Refused("a goal needs 'at_least' or 'at_most'")


def judge_goal(goal: Goal, requests: Requests, report: dict[str, Any]) -> dict[str, Any]:
    """One that nothing was measured for is missed."""
    least = -math.inf if goal.at_least is None else goal.at_least
    most = math.inf if goal.at_most is None else goal.at_most
    values = _values(goal, requests, report)
    worst = max(values, key=lambda value: max(least - value, value - most), default=None)
    words = [goal.value or f"{goal.group} {goal.measure}"]
    words += [f"at least {least:g}"] * (goal.at_least is not None)
    words += [f"at most {most:g}"] * (goal.at_most is not None)
    words += ["in each slice"] * goal.each_slice + [f"from {goal.at_s:g} s"] * bool(goal.at_s)
    words += [f"until {goal.until_s:g} s"] * math.isfinite(goal.until_s)
    met = bool(values) and all(least <= value <= most for value in values)
    return {"goal": " ".join(words), "seen": worst, "met": met}


def _values(goal: Goal, requests: Requests, report: dict[str, Any]) -> list[float]:
    if goal.value:
        found: Any = report
        for key in goal.value.split("."):
            found = found.get(key) if isinstance(found, dict) else None
        return [found] if isinstance(found, int | float) else []
    slices = requests.between(goal.at_s, goal.until_s)
    parts = [[each] for each in slices] if goal.each_slice else [slices]
    measured = [
        (requests.outcomes(goal.group, part), len(part) * requests.length) for part in parts
    ]
    return [_measure(goal.measure, *each) for each in measured if each[0].started]


def _measure(name: str, outcomes: Outcomes, seconds: float) -> float:
    if percentile := PERCENTILE.fullmatch(name):
        return outcomes.wait(float(percentile[2]), "last" if percentile[1] else "first")
    if name == "served_per_s":
        return round(outcomes.served / seconds, 2)
    counts = outcomes.failures | {"served": outcomes.served}
    wanted = ["served"] if name == "success" else name.removeprefix("share:").split("+")
    return sum(counts.get(each, 0) for each in wanted) / outcomes.started
