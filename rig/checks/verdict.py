"""Applies the rules to a log."""

import json
import re
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

from . import directory_rules, levels, node_rules, visit_rules
from .finding import Finding
from .timeline import Timeline

Rule = Callable[[Timeline], Finding]
EXAMPLES = 3

PROMISES: dict[str, list[Rule]] = {
    "fetchable": [directory_rules.fetchable, directory_rules.never_not_found],
    "fresh": [
        directory_rules.never_older,
        directory_rules.acknowledgements,
        directory_rules.genuine,
    ],
    "streams": [visit_rules.whole_or_error, visit_rules.at_most_once],
    "logs": [node_rules.no_addresses],
    "replies": [visit_rules.answered_once, visit_rules.busy_not_silent],
}
"""The brief's five."""
ALWAYS = [
    *(rule for rules in PROMISES.values() for rule in rules),
    directory_rules.seats_recover,
    node_rules.never_forks,
    node_rules.never_crashes,
    visit_rules.isolated,
]
IF_ASKED: list[Rule] = [
    visit_rules.always_told,
    visit_rules.true_errors,
    visit_rules.honest_in_a_flood,
    visit_rules.reachable,
    visit_rules.without_authorities,
    node_rules.recovers,
    levels.levels_off,
]
"""These presume something of a run, such as room to spare or a long calm."""
RULES = {rule.__name__: rule for rule in ALWAYS + IF_ASKED}


def judge(timeline: Timeline, asked: Iterable[str]) -> dict[str, Finding]:
    names = [rule.__name__ for rule in ALWAYS] + list(asked)
    return {name: RULES[name](timeline) for name in dict.fromkeys(names)}


def summarise(timeline: Timeline, findings: Iterable[Finding]) -> dict[str, Any]:
    findings = list(findings)
    violations = [violation for finding in findings for violation in finding.violations]
    kinds = Counter(f"{kind} in {timeline.scene(event['start'])}" for kind, event in violations)
    examples = [
        f"{kind} at {event['start'] - timeline.origin:.1f} s: "
        + re.sub("[0-9a-f]{64}", lambda id: timeline.names.get(id[0], id[0][:8]), json.dumps(event))
        for kind, event in violations[:EXAMPLES]
    ]
    summary = {"checked": sum(each.cases for each in findings), "broken": len(violations)}
    return summary | ({"kinds": kinds} if kinds else {}) | {"examples": examples}
