"""Applies every rule to a record, and prints the result."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable

import directory_rules
import node_rules
import visit_rules
from finding import Finding
from recorder import Event
from timeline import Timeline

RULES: list[Callable[[Timeline], Finding]] = [
    directory_rules.fetchable,
    directory_rules.never_not_found,
    directory_rules.never_older,
    directory_rules.acknowledgements,
    directory_rules.genuine,
    visit_rules.whole_or_error,
    visit_rules.at_most_once,
    visit_rules.always_told,
    visit_rules.true_errors,
    visit_rules.isolated,
    visit_rules.busy_not_silent,
    visit_rules.honest_in_a_flood,
    visit_rules.reachable,
    visit_rules.without_authorities,
    node_rules.no_addresses,
    node_rules.never_forks,
    node_rules.recovers,
    node_rules.never_crashes,
    node_rules.complete,
]


def listed(counts: Counter[str]) -> str:
    return "; ".join(f"{text}: {count:,}" for text, count in counts.items())


def print_waits(timeline: Timeline) -> None:
    print("\nShort visits with both ends up. Waits are to the first byte, and a failure is inf.")
    print(f"{'scene':<15}{'visits':>7}{'failed':>7}{'p50':>7}{'p99':>7}")
    scenes = defaultdict(list)
    for visit in timeline["visit"]:
        if not visit["seconds"] and visit_rules.has_both_ends(timeline, visit):
            scenes[timeline.scene(visit["start"])].append(visit)
    for scene, visits in scenes.items():
        waits = sorted(map(visit_rules.wait_of, visits))
        failed = [each for each in visits if not visit_rules.succeeded(each)]
        causes = listed(Counter(each["error"] or each["ending"] for each in failed))
        quantiles = "".join(f"{waits[int(q * len(waits))]:>7.2f}" for q in (0.5, 0.99))
        print(f"{scene:<15}{len(waits):>7}{len(failed):>7}{quantiles}  {causes}")


def print_violations(timeline: Timeline, rule: str, finding: Finding, most: int) -> None:
    kinds = Counter(f"{kind} in {timeline.scene(e['start'])}" for kind, e in finding.violations)
    print(f"\n{rule}: {listed(kinds)}")
    for kind, event in finding.violations[:most]:
        text = re.sub(
            "[0-9a-f]{64}", lambda id: timeline.names.get(id[0], id[0][:8]), json.dumps(event)
        )
        print(f"  {kind} at {event['start'] - timeline.run['start']:.1f} s: {text}")


def report(events: list[Event], most: int) -> int:
    """Returns the exit status."""
    timeline = Timeline(events)
    findings = {rule.__name__: rule(timeline) for rule in RULES}
    print(f"{'rule':<21}{'cases':>8}{'broken':>8}")
    for name, finding in findings.items():
        counts = f"{finding.cases:>8}{len(finding.violations):>8}"
        print(f"{name:<21}{counts}  {listed(finding.notes) if finding.cases else 'NOT TESTED'}")
    print_waits(timeline)
    broken = [name for name, finding in findings.items() if finding.violations]
    untested = [name for name, finding in findings.items() if not finding.cases]
    for name in broken:
        print_violations(timeline, name, findings[name], most)
    print(f"\nBroken: {', '.join(broken) or 'none'}. Not tested: {', '.join(untested) or 'none'}.")
    return 1 if broken or untested else 0
