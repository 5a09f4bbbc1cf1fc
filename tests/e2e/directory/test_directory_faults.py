"""The directory's promises on real processes, as the rig records and checks them."""

import pytest
from harness import eventually
from harness.arcs import SteppedClocks, period_ending_in
from harness.scenarios import needs_namespaces, play

from rig.checks.events import start_of
from rig.checks.history import Check

SEATS = list("abcdexy")
WELL = ["7 seats", "founder", "sure"]


def publish(start, revision, seats=SEATS, period=0):
    answer = dict(period=period, arc=7, revision=revision, digest=f"d{revision}")
    answer["acknowledged_by"] = seats
    return {"kind": "publish", "start": start, "end": start + 1, "address": "x", "answer": answer}


def fetch(start, revision=None, run="1", **answer):
    if revision:
        found = {"period": 0, "revision": revision, "digest": f"d{revision}", "directories": SEATS}
        answer = found | answer
    who = {"client": "client", "run": run, "fresh": False, "address": "x"}
    return {"kind": "fetch", "start": start, "end": start + 1, "answer": answer, **who}


def cut(*nodes):
    return {"kind": "cut", "start": 15, "end": 25, "nodes": nodes}


def cut_late(*nodes):
    return cut(*nodes) | {"start": 64, "end": 70}


def up(node, start=0, end=80, run=1, **more):
    return {"kind": "up", "start": start, "end": end, "node": node, "run": run} | more


def seated(node):
    """a to e in the first period, d to h in the next, and x and y in both."""
    periods = [period for period, seats in enumerate((SEATS, "defghxy")) if node in seats]
    return up(node, seats={f"{period}/7": WELL for period in periods})


ACKNOWLEDGED = [
    {"kind": "network", "start": 0, "end": 0, "period": 60, "k": 3},
    publish(1, 1),
    publish(3, 2),
]
SOUND = [*ACKNOWLEDGED, *map(seated, "abcdefghxy")]
# The next period's descriptor is acknowledged ahead of time.
NEXT_FOUND = {"period": 1, "directories": list("defghxy")}
NEXT = [fetch(10, 2), publish(40, 1, list("defghxy"), period=1) | {"kind": "status"}]
PLANTED = {
    "an old revision": ([fetch(20, 1)], "old_revision"),
    "an old revision while the new one is under way": ([fetch(3.5, 1)], None),
    "an old revision with every seat cut off": ([cut(*SEATS), fetch(20, 1)], "old_revision"),
    "a revision acknowledged twice": ([publish(20, 2)], "old_revision"),
    "other bytes": ([fetch(20, 2, digest="other")], "other_digest"),
    "a client that goes back": ([fetch(20, 3), fetch(22, 2)], "client_went_back"),
    "a restarted client that goes back": ([fetch(20, 3), fetch(22, 2, run="2")], None),
    "four acknowledgements": ([publish(20, 3, SEATS[:4])], "too_few_acknowledgements"),
    "not found": ([cut(*SEATS), fetch(20, error="not_found")], "not_found"),
    "not found in the allowance": ([fetch(70, error="not_found")], "not_found"),
    "not found after expiry": ([fetch(76, error="not_found")], None),
    "a failure with k-1 seats out": ([cut("a", "b"), fetch(20, error="timeout")], "failed_fetch"),
    "a failure with k seats out": ([cut("a", "b", "c"), fetch(20, error="no_quorum")], None),
    "a failure of a client that is cut off": ([cut("client"), fetch(20, error="timeout")], None),
    "a failure for the next period's sake": ([fetch(65, error="no_quorum")], "failed_fetch"),
    "a failure that outwaits expiry": (
        [fetch(65, error="no_quorum") | {"end": 79}],
        "failed_fetch",
    ),
    "a failure after the next period's was returned": (
        [*NEXT, fetch(62, 1, **NEXT_FOUND), cut_late(*"fgh"), fetch(65, error="no_quorum")],
        "failed_fetch",
    ),
    "a failure with k seats of each period out": (
        [*NEXT, cut_late(*"cdef"), fetch(65, error="no_quorum")],
        None,
    ),
    "the last period's, flagged with k seats out": (
        [*NEXT, cut_late(*"fgh"), fetch(65, 2, later_unknown=True)],
        None,
    ),
    "the last period's, flagged with k-1 seats out": (
        [*NEXT, cut_late(*"gh"), fetch(65, 2, later_unknown=True)],
        "failed_fetch",
    ),
    "the last period's, not flagged": ([*NEXT, cut_late(*"fgh"), fetch(65, 2)], "old_period"),
    "an old revision of the last period's": (
        [*NEXT, cut_late(*"fgh"), fetch(65, 1, run="2", later_unknown=True)],
        "old_revision",
    ),
    "the last period's, to a client that has run for long": ([*NEXT, fetch(65, 2)], "failed_fetch"),
    "the last period's, to a new client": ([*NEXT, fetch(62, 2, run="2")], "failed_fetch"),
    "the same in the first second": ([*NEXT, fetch(60.5, 2, run="2")], None),
    "not found, though published ahead": ([*NEXT, fetch(77, error="not_found")], "not_found"),
    "other bytes than were published ahead": (
        [*NEXT, fetch(62, 1, **NEXT_FOUND, digest="other")],
        "other_digest",
    ),
    "an expired descriptor": ([fetch(10, 2), fetch(77, 2)], "expired"),
    "the same, to a new client": ([fetch(77, 2)], "expired"),
}


def rules_broken(events):
    return [violation.rule for violation in Check(sorted(events, key=start_of)).violations]


@pytest.mark.parametrize("name", PLANTED)
def test_the_checker_judges(name):
    events, rule = PLANTED[name]
    assert rules_broken(SOUND + events) == ([rule] if rule else [])


def back(nodes, *qualities, start=10):
    """Seats that have been up since then."""
    return [up(node, start, seats={"0/7": qualities}) for node in nodes]


def loss(nodes):
    return {"kind": "loss", "start": 9, "end": 9, "nodes": list(nodes)}


def was_sure(node):
    return up(node, 0, 8, run=0, seats={"0/7": ["sure"]})


FOUR, FIVE = back("abcd", "founder"), back("abcde", "founder")
NEWCOMER = [*FOUR, was_sure("e"), *back("z", "succeeds e")]
UNSURE = {
    "a quorum is back, and no authority": (FIVE, True),
    "the same for under 30 s": (FOUR + back("e", "founder", start=16), False),
    "the same, with a restart": (
        [*FOUR, *(each | {"end": 20} for each in back("e", "founder"))]
        + [each | {"run": 2} for each in back("e", "founder", start=20)],
        False,
    ),
    "the same, with one cut off lately": ([*FIVE, cut("e")], False),
    "the same, with k-1 emptied": ([*FIVE, loss("de")], True),
    "all are up, but only k-1 kept": ([*back(SEATS, "founder"), loss("cdexy")], False),
    "the fifth is a newcomer, for a dead relay": (NEWCOMER, False),
    "the same, and that relay is back": ([*NEWCOMER, up("e", 10)], True),
    "the same, but emptied": ([*NEWCOMER, up("e", 10), loss("e")], False),
    "the fifth is a newcomer that has been sure": ([*NEWCOMER, was_sure("z")], True),
    "k seats are out": (back("abcd", *WELL), False),
    "k-1 of six seats are out, and the rest restarted": (back("abcd", "6 seats", "founder"), True),
    "k of nine seats are out": (back("abcdex", "9 seats", "founder"), True),
    "k+1 of nine seats are out": (back("abcde", "9 seats", "founder"), False),
}


@pytest.mark.parametrize("name", UNSURE)
def test_the_checker_excuses_unsure_seats_only_if_too_many_have_failed(name):
    events, owed = UNSURE[name]
    history = [*ACKNOWLEDGED, *events, fetch(45, error="no_quorum")]
    assert rules_broken(history) == ["failed_fetch"] * owed


def test_a_client_that_has_seen_the_next_period_still_gets_the_last(lab):
    clocks = SteppedClocks(lab)
    period = period_ending_in(900)
    # With fewer directories, both periods often have the same seven seats.
    network = lab.network("--period", f"{period}s", relays=48)
    host = lab.host(network, {80: lab.site({})})
    client = lab.client(network)
    address = host.address
    last = client.ask("fetch", address)
    clocks.step((last["period"] + 1) * period + 1 - clocks.now(), network)
    eventually(lambda: client.ask("fetch", address).get("period") == last["period"] + 1)
    present = client.ask("fetch", address)
    assert not present["later_unknown"]

    host.kill()
    seats = sorted(present["directories"], key=last["directories"].__contains__)
    network.kill(*map(network.node, seats[: present["k"]]))
    fetched = client.ask("fetch", address)
    assert fetched.get("period") == last["period"], fetched
    assert fetched["later_unknown"] and fetched["revision"] >= last["revision"]


@needs_namespaces
def test_the_checker_catches_a_network_whose_disks_all_went_back(tmp_path):
    """No design survives this, which makes it a real violation to be caught."""
    report = play(tmp_path, "storm:control")
    assert "old_revision in calm" in report["rules"]["never_older"]["kinds"]


@needs_namespaces
@pytest.mark.quiet
def test_a_minute_of_faults(tmp_path):
    report = play(tmp_path, "storm:minute")
    assert not {name: rule for name, rule in report["rules"].items() if rule["broken"]}
    assert not report["void"] and len(report["faults"]) == 8
    counts = report["rules"]["fetchable"]["notes"]
    assert counts["owed_with_seats_missing"] and report["groups"]["all"]["served"]
    assert counts["of_acknowledged_by_fresh_clients"]
    assert counts["of_acknowledged_with_service_dead"]
