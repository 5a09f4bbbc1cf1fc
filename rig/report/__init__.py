"""Makes the report of scenarios/README.md from an event log, and from nothing else."""

import json
import math
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any

from .. import Refused
from ..checks import validity, verdict
from ..checks.events import Event, of_kind
from ..checks.timeline import Timeline
from ..plan import Plan
from ..scenario import Scenario
from . import steadiness, time_spent
from .blame import Blame
from .cases import classes_of, read_cases
from .costs import Costs
from .goals import check_goals, judge_goal
from .waits import Requests, floods

__all__ = ["check_goals", "make_report", "print_report"]
Report = dict[str, Any]
LEAST_FLOOD = 0.97


def make_report(events: Sequence[Event]) -> Report:
    if not of_kind(events, "network"):
        raise Refused("the first machine's event log is missing")
    timeline = Timeline(events)
    run = timeline.run
    scenario = Scenario.of(run["scenario"])
    requests = Requests(timeline, scenario)
    costs = Costs(timeline, Plan(scenario), requests.slices)
    cases = list(read_cases(timeline, requests.slices))
    visits = requests.visits.total()
    slices: list[Report] = [
        {"at_s": at_s, "groups": requests.rows([at_s])} | costs.slice(at_s)
        for at_s in requests.slices
    ]
    report: Report = {
        "scenario": run["name"],
        "seed": run["seed"],
        "passed": False,
        "software": run["software"],
        "machines_are": "namespaces" if run["shaped"] else "real",
        "congestion": scenario.congestion,
        "congestion_of_sockets": costs.congestion(),
        "period_s": run["period"],
        "groups": requests.rows(requests.slices) | floods(timeline),
        "slices": slices,
        "network": costs.network(visits),
        "machines": costs.machines(),
        "processes": costs.processes(visits),
        "relays": costs.relays(classes_of(cases), visits),
        "hosts": costs.hosts(requests.outcomes("all").served),
        "blame": Blame(timeline, requests.slices, cases).describe(),
        "time": time_spent.describe(timeline, requests.slices),
        "faults": Counter(each["action"] for each in timeline.outages + timeline["scene"]),
        "cuts_s": [[s["at_s"], s["until_s"]] for s in run["script"] if s["action"] == "cut"],
        "steadiness": steadiness.describe(timeline, requests, [s["published"] for s in slices]),
    }
    void = [*validity.reasons(timeline), *_shortfalls(report, scenario, requests, timeline)]
    broken = False
    if run["software"].lower().startswith("lanternhouse"):
        findings = verdict.judge(timeline, scenario.rig.rules)
        report["promises"] = {
            name: verdict.summarise(timeline, (findings[rule.__name__] for rule in rules))
            for name, rules in verdict.PROMISES.items()
        }
        report["rules"] = {
            name: verdict.summarise(timeline, [finding]) | {"notes": +finding.notes}
            for name, finding in findings.items()
        }
        void += [
            f"'{name}' was not tested" for name in scenario.rig.rules if not findings[name].cases
        ]
        broken = any(finding.violations for finding in findings.values())
    report["goals"] = [judge_goal(goal, requests, report) for goal in scenario.goals]
    report["void"] = void
    report["passed"] = not void and not broken and all(goal["met"] for goal in report["goals"])
    return dict(_printable(report))


def print_report(report: Report, brief: bool) -> bool:
    """One line for each key, and what went wrong on standard error. Returns whether it passed."""
    shown = {key: value for key, value in report.items() if not brief or key != "slices"}
    lines = [f" {json.dumps(key)}: {json.dumps(value)}" for key, value in shown.items()]
    print("{\n" + ",\n".join(lines) + "\n}", flush=True)
    complaints = [f"Void: {reason}" for reason in report["void"]]
    rules = report.get("rules", {}).items()
    complaints += [f"Broken: {name}: {rule['kinds']}" for name, rule in rules if rule["broken"]]
    complaints += [f"Missed: {g['goal']}: {g['seen']}" for g in report["goals"] if not g["met"]]
    complaints = complaints or ["Passed."]
    if (lag := report["processes"]["longest_rig_lag_ms"]) > 1000:
        complaints.append(f"The rig itself was up to {lag} ms behind, so the machine was too busy.")
    print(*complaints, sep="\n", file=sys.stderr)
    return bool(report["passed"])


def _shortfalls(
    report: Report, scenario: Scenario, requests: Requests, timeline: Timeline
) -> Iterator[str]:
    """Conditions and load that were asked for and not given."""
    sockets = report["congestion_of_sockets"]
    allowed = {scenario.congestion} | (set() if scenario.rig.lock_congestion else {"bbr"})
    if not timeline.run["shaped"] and sockets and not allowed & set(sockets):
        yield f"the machines use {', '.join(sockets)}, and not {scenario.congestion}"
    # A client that is dead cannot count what it was to offer.
    harmed = [each for each in timeline.outages if each["action"] not in ("cut", "throttle")]
    if any(each.get("node", "client").startswith("client") for each in harmed):
        return
    for traffic in scenario.traffic:
        due = traffic.rate * (min(traffic.until_s, requests.end_s) - max(0, traffic.at_s))
        if traffic.kind == "flood":
            least = LEAST_FLOOD * due * traffic.pulse_ms / (traffic.pulse_ms + traffic.rest_ms)
            offered = report["groups"].get(traffic.name, {}).get("started", 0)
        else:
            due *= (1 - traffic.mortal) * (traffic.kind in ("visits", "dead"))
            least, offered = due - 5 * math.sqrt(max(0, due)), requests.offered[traffic.name]
        if offered < least:
            yield f"only {offered} of the traffic '{traffic.name}' was offered"


def _printable(value: Any) -> Any:
    """JSON has no infinity."""
    if isinstance(value, dict):
        return {key: _printable(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(_printable, value))
    return None if isinstance(value, float) and not math.isfinite(value) else value
