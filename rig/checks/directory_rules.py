"""The promises about publishing and fetching. `history.Check` judges each answer."""

import functools
from collections.abc import Iterator

from .events import Event, start_of
from .finding import Finding
from .history import Check, succeeded
from .timeline import Timeline, blurred

ELSEWHERE = "failed_fetch", "not_found", "no_recovery", "too_few_acknowledgements"
"""The kinds of violation that are not `never_older`'s."""


@functools.lru_cache(maxsize=1)
def _check(timeline: Timeline) -> Check:
    kinds = "network", "publish", "status", "fetch", "death", "recovery"
    events = [event for kind in kinds for event in timeline[kind]]
    events += _observations(timeline)
    ids = {name: id for id, name in timeline.names.items()}
    events += [each | {"nodes": [ids.get(each["node"])]} for each in timeline["loss"]]
    return Check(sorted([*events, *_cuts(timeline)], key=start_of), timeline.skew)


def _observations(timeline: Timeline) -> Iterator[Event]:
    for each in timeline["health"]:
        if "id" in each:
            yield each | {"kind": "up", "node": each["id"]}
            if (each.get("trouble") or "").startswith("cannot write"):
                yield each | {"kind": "full", "nodes": [each["id"]]}


def _cuts(timeline: Timeline) -> Iterator[Event]:
    """What keeps a sure seat, or a running client, from its work. The rig's own cuts are exact."""
    ids = {name: id for id, name in timeline.names.items()}

    def nodes_on(machines: list[int]) -> list[str]:
        return [ids.get(node, node) for node, at in timeline.machines.items() if at in machines]

    for cut in timeline["cut"]:
        yield cut | {"nodes": nodes_on(cut["machines"])}
    for outage in timeline.outages:
        action, node = outage["action"], outage.get("node")
        when = dict(zip(("start", "end"), blurred(outage)), kind="cut")
        if action == "cut" and not timeline.run["shaped"]:
            yield when | {"nodes": nodes_on([outage["machine"]])}
        elif action == "throttle" or (action == "freeze" and node not in ids):
            yield when | {"nodes": [ids.get(str(node), node)]}


def _finding(timeline: Timeline, count: str, *kinds: str) -> Finding:
    check = _check(timeline)
    found = [v for v in check.violations if (v.rule in kinds if kinds else v.rule not in ELSEWHERE)]
    violations = [(each.rule, each.event | {"because": each.because}) for each in found]
    return Finding(check.counts[count], violations=violations)


def fetchable(timeline: Timeline) -> Finding:
    finding = _finding(timeline, "owed", "failed_fetch")
    finding.notes.update(_check(timeline).counts)
    return finding


def never_not_found(timeline: Timeline) -> Finding:
    finding = _finding(timeline, "of_acknowledged", "not_found")
    for visit in timeline["visit"]:
        if _check(timeline).unexpired(visit | {"answer": {"error": visit["error"]}}):
            finding.judge(visit, not_found=visit["error"] == "not_found")
    return finding


def never_older(timeline: Timeline) -> Finding:
    return _finding(timeline, "fetches_found")


def acknowledgements(timeline: Timeline) -> Finding:
    finding = _finding(timeline, "", "too_few_acknowledgements")
    digests: dict[tuple[str, int, int], str] = {}
    for publish in succeeded(timeline["publish"]):
        got = publish["answer"]
        revision = publish["address"], got["period"], got["revision"]
        finding.judge(
            publish,
            by_strangers=len(set(got["acknowledged_by"]) & timeline.names.keys())
            < timeline.run["k"],
            twins=digests.setdefault(revision, got["digest"]) != got["digest"],
        )
    return finding


def genuine(timeline: Timeline) -> Finding:
    """Nothing here can sign a forgery, but disks are damaged and hold others' descriptors."""

    def owner(event: Event) -> tuple[str, int]:
        return event["address"], event["answer"]["period"]

    finding = Finding()
    owners = {each["answer"]["digest"]: owner(each) for each in succeeded(timeline["publish"])}
    for fetch in timeline["fetch"]:
        got = fetch["answer"]
        if fetch["absent"]:
            finding.judge(fetch, invented="error" not in got)
            finding.note("of an address that nobody ran")
        elif got.get("digest") in owners:
            finding.judge(fetch, misplaced=owners[got["digest"]] != owner(fetch))
    return finding


def seats_recover(timeline: Timeline) -> Finding:
    """After each fault of a storm. Seats that stayed unsure would excuse every failure."""
    finding = _finding(timeline, "", "no_recovery")
    finding.cases = len(timeline["recovery"])
    return finding
