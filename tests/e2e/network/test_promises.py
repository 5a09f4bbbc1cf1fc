"""rig/checks must catch a planted violation of each promise, and pass a log with none."""

import ast
import asyncio
import base64
import copy
import socket
import struct
import sys

import pytest
from harness.program import ROOT

from rig.checks import validity, verdict
from rig.checks.events import read_log
from rig.checks.leaks import Searcher
from rig.checks.timeline import Timeline
from rig.log import Log, Recorder
from rig.traffic.pump import End, content

SEATS = [f"relay-{machine}" for machine in range(7)]
AUTHORITIES = [f"authority-{machine}" for machine in range(4)]
CLIENT, SERVICE, FLOODED, MORTAL = "client-10", "host-8", "host-9", "mortal"
NODES = {node: int(node.split("-")[1]) for node in [*SEATS, *AUTHORITIES, SERVICE, FLOODED, CLIENT]}
ORIGIN, PERIOD, LENGTH = 6000, 100, 120
"""The run begins with period 100. All authorities are dead from 100 s."""
WELL = ["7 seats", "founder", "sure"]
SEATED = {f"{period}/7": WELL for period in (PERIOD, PERIOD + 1)}
RULES = verdict.RULES.keys() - {"levels_off"}
"""test_soak.py has the last."""


def event(kind, start, end=None, machine=0, **fields):
    times = {"start": ORIGIN + start, "end": ORIGIN + (end or start + 0.5)}
    return {"kind": kind, "machine": machine} | times | fields


def answer(revision, period=PERIOD):
    seats = {"arc": 7, "acknowledged_by": SEATS[:5], "directories": SEATS, "later_unknown": False}
    return {"period": period, "revision": revision, "digest": f"{period}.{revision}"} | seats


def fetch(start, got, address=SERVICE, run="one"):
    who = {"machine": 10, "client": CLIENT, "run": run, "fresh": False}
    return event("fetch", start, address=address, answer=got, absent=address == "absent", **who)


def visit(start, tag, service=SERVICE):
    """A service has the name of its host, which is also its address."""
    whole = {"tag": tag, "service": service, "ending": "clean", "expected": 9, "received": 9}
    who = {"machine": 10, "client": CLIENT, "run": "one", "identity": tag, "door": "socks"}
    who |= {"seconds": 0, "address": service, "host": service if service in NODES else None}
    return {
        tag: event("visit", start, first_byte=ORIGIN + start, error=None, **whole, **who),
        f"{tag} arrival": event(
            "arrival", start, tag=tag, service=service, source=f"fd00::{start}"
        ),
        f"{tag} backend": event("backend", start, **whole),
    }


def fault(node, start, end, action="kill", step=0):
    return event("fault", start, end, NODES[node], node=node, action=action, step=step)


def refused(error, **more):
    return {"ending": "refused", "error": error, "received": 0} | more


def good_record():
    run = {"size": 12, "period": 60, "k": 3, "origin": ORIGIN + 5, "shaped": False, "script": []}
    run |= {"scenes": {"flood": 0, "calm": 13}, "nodes": NODES, "lasting": list(NODES)}
    flood = {"sent": 9, "served": 4, "busy": 5, "surplus": 0, "balanced": True}
    record = {
        "network": event("network", 0, **run),
        "older": event("publish", 10, address=SERVICE, answer=answer(1)),
        "publish": event("publish", 12, address=SERVICE, answer=answer(2)),
        "next publish": event("publish", 61, address=SERVICE, answer=answer(1, PERIOD + 1)),
        "fetch": fetch(14, answer(2)),
        "second fetch": fetch(16, answer(2)),
        "next fetch": fetch(65, answer(1, PERIOD + 1)),
        "absent": fetch(14, {"error": "not_found"}, "absent"),
        "slowed": fault(FLOODED, 30, 40, "throttle"),
        "flood": event("flood", 30, 40, answer=flood),
        "search": event("search", 119, found=[], relays_found=4, bytes=9),
        "recovery": event("recovery", 50, waiting=[]),
    }
    record["turned away"] = visit(101, "away", MORTAL)["away"] | refused("overloaded")
    record["turned away"]["end"] = ORIGIN + 109
    record |= visit(20, "visit") | visit(35, "honest", FLOODED) | visit(110, "late")
    for machine in range(12):
        record[f"boot {machine}"] = event("boot", 0, machine=machine)
        record[f"peers {machine}"] = event(
            "peers", 0, machine=machine, peers=set(range(12)) - {machine}
        )
        record[f"finish {machine}"] = event(
            "finish", LENGTH, None, machine, load_ends=ORIGIN + LENGTH
        )
        for now in range(LENGTH):
            record[f"beat {machine} {now}"] = event("beat", now, machine=machine, deaf_to=[])
    for node in NODES:
        record[node] = event("health", 1, 2 * LENGTH, node=node, healthy=True, run=1)
        record[node] |= {"sure": True, "seats": SEATED} if node in SEATS else {"sure": False}
        record[node] |= {"id": node} if node in SEATS + AUTHORITIES else {}
    for node in AUTHORITIES:
        record[node] |= {"height": 7, "head": "h"}
        record[f"kill {node}"] = fault(node, 100, LENGTH, step=1)
    return record


def changed(changes):
    """Each change updates an event or adds one, or with None removes it."""
    record = good_record()
    for name, change in copy.deepcopy(changes).items():
        record[name] = change and record.get(name, {}) | change
    return Timeline(filter(None, record.values()))


def violations(changes):
    findings = verdict.judge(changed(changes), RULES)
    return {f"{name} {kind}" for name in findings for kind, _ in findings[name].violations}


def untested(changes):
    return {
        name for name, found in verdict.judge(changed(changes), RULES).items() if not found.cases
    }


RESTARTED = {"start": ORIGIN + 15, "run": 2}


def killed(seats):
    """From 13 s to 15 s."""
    changes = {f"kill {seat}": fault(seat, 13, 15) for seat in seats}
    changes |= {f"back {seat}": good_record()[seat] | RESTARTED for seat in seats}
    return changes | {seat: {"end": ORIGIN + 13} for seat in seats}


NO_QUORUM = {"fetch": {"answer": {"error": "no_quorum"}}}
DEATH = event("death", 90, addresses=[MORTAL])
TWIN = answer(2) | {"digest": "x"}
LINGERED = {"end": ORIGIN + 140}
FLOOD = good_record()["flood"]["answer"]
TURNED_AWAY = FLOOD | {"busy": 3, "overloaded": 2, "longest_refusal_s": 7.9, "balanced": False}
OVERDUE = {"longest_from_point_s": 9.6}
STRANGERS = answer(1) | {"acknowledged_by": list("abcde")}
LATE_CUT = event("cut", 64, 66, machines=[0, 1, 2], step=-1)
DEAF = {f"beat 10 {now}": {"deaf_to": list(range(10))} for now in (13, 14)}
PLANTED = [
    ("fetchable failed_fetch", NO_QUORUM),
    ("fetchable failed_fetch", {"next fetch": {"answer": answer(2), "run": "new"}}),
    ("fetchable failed_fetch", NO_QUORUM | killed(SEATS[:2])),
    ("fetchable failed_fetch", {"next fetch": {"answer": answer(2) | {"later_unknown": True}}}),
    ("fetchable failed_fetch", {"next fetch": fetch(115, {"error": "no_quorum"}) | LINGERED}),
    ("never_not_found not_found", {"fetch": {"answer": {"error": "not_found"}}} | killed(SEATS)),
    ("never_not_found not_found", {"visit": refused("not_found")}),
    ("never_older old_revision", {"fetch": {"answer": answer(1)}} | killed(SEATS)),
    ("never_older other_digest", {"fetch": {"answer": TWIN}}),
    ("never_older client_went_back", {"fetch": {"answer": answer(3)}}),
    ("never_older old_period", {"next fetch": {"answer": answer(2)}, "cut": LATE_CUT}),
    ("seats_recover no_recovery", {"recovery": {"waiting": SEATS[:1]}}),
    ("whole_or_error cut_short", {"crowd": event("crowd", 9, counts=[[0, "a", {"cut_short": 1}]])}),
    ("never_older old_revision", {"older": {"answer": answer(2)}}),
    (
        "acknowledgements too_few_acknowledgements",
        {"older": {"answer": answer(1) | {"acknowledged_by": SEATS[:4]}}},
    ),
    ("acknowledgements by_strangers", {"older": {"answer": STRANGERS}}),
    ("acknowledgements twins", {"twin": good_record()["publish"] | {"answer": TWIN}}),
    ("genuine invented", {"absent": {"answer": answer(5)}}),
    ("genuine misplaced", {"fetch": {"address": FLOODED}}),
    ("whole_or_error wrong_bytes", {"visit": {"ending": "wrong"}}),
    ("whole_or_error wrong_bytes", {"visit": {"ending": "reset", "received": 10}}),
    ("whole_or_error silent_gap", {"visit": {"received": 8}}),
    ("whole_or_error silent_gap", {"visit backend": {"received": 8}}),
    ("at_most_once repeated", {"again": good_record()["visit arrival"]}),
    ("at_most_once wrong_service", {"visit arrival": {"service": FLOODED}}),
    ("always_told never_ended", {"late backend": {"ending": "hung"}}),
    ("always_told late_reset", {"late": {"ending": "reset", "longest_silence": 63}}),
    ("always_told late_error", {"visit": refused("timeout", end=ORIGIN + 60)}),
    ("always_told unknown_error", {"visit": refused("hung_up")}),
    ("true_errors gave_up_early", {"turned away": {"end": ORIGIN + 107}}),
    ("true_errors gave_up_early", {"honest": refused("busy")}),
    ("true_errors busy_from_the_dead", {"turned away": {"error": "busy"}, "death": DEATH}),
    ("true_errors overloaded_but_sent", {"late arrival": {"tag": "away"}}),
    ("true_errors refused_though_open", {"visit": refused("refused")}),
    ("isolated shared_session", {"late arrival": {"source": "fd00::20"}}),
    ("isolated real_source", {"visit arrival": {"source": "10.0.0.11"}}),
    ("answered_once silent", {"flood": {"answer": FLOOD | {"busy": 4, "silent": 1}}}),
    ("answered_once late", {"flood": {"answer": FLOOD | {"wait_s": {"max": 12.1}}}}),
    ("answered_once late_from_point", {"flood": {"answer": FLOOD | OVERDUE}}),
    ("answered_once silent", {"flood": {"answer": TURNED_AWAY | {"overloaded": 1, "silent": 1}}}),
    ("answered_once late_refusal", {"flood": {"answer": TURNED_AWAY | {"longest_refusal_s": 9.1}}}),
    ("busy_not_silent not_told_busy", {"flood": {"answer": TURNED_AWAY}}),
    ("answered_once answered_twice", {"flood": {"answer": FLOOD | {"surplus": 1}}}),
    ("busy_not_silent not_told_busy", {"flood": {"answer": FLOOD | {"balanced": False}}}),
    ("busy_not_silent not_told_busy", {"flood": {"answer": FLOOD | {"repeated": {"gone": 1}}}}),
    ("answered_once no_account", {"flood": {"answer": {}}}),
    ("honest_in_a_flood neither_served_nor_busy", {"honest": refused("timeout")}),
    ("reachable failed_or_slow", {"visit": refused("offline")}),
    ("reachable failed_or_slow", {"visit": {"first_byte": ORIGIN + 31}}),
    ("without_authorities failed", {"late": refused("no_quorum")}),
    ("no_addresses address_found", {"search": {"found": ["10.0.0.11"]}}),
    ("never_forks fork", {"authority-1": {"head": "other"}}),
    ("recovers unwell", {SEATS[0]: {"healthy": False}}),
    ("never_crashes crash", {"crash": event("crash", 50, node=SEATS[0], status=-11)}),
]


def test_a_good_log_breaks_no_rule_and_tests_each():
    assert not violations({}) and not untested({}) and not list(validity.reasons(changed({})))


def test_a_flood_that_the_host_kept_up_with_tests_no_busy_reply():
    easy = {"flood": {"answer": FLOOD | {"served": 9, "busy": 0}}}
    assert untested(easy) == {"busy_not_silent", "honest_in_a_flood"}


def test_every_reply_to_a_flood_counts_though_a_fault_fell_in_it():
    found = verdict.judge(changed({"flood": {"start": ORIGIN}}), RULES)
    assert not found["busy_not_silent"].cases
    assert found["answered_once"].cases == FLOOD["sent"]


def test_a_run_that_is_never_calm_after_its_faults_tests_no_recovery():
    assert untested({"network": {"scenes": {"calm": 95}}}) == {"reachable", "recovers"}


def scripted(action, at_s=8, until_s=10, **victims):
    step = {"step": 0, "action": action, "at_s": at_s, "until_s": until_s}
    return {"network": {"script": [step | {"machines": [], "nodes": []} | victims]}}


REBOOT = {"again": event("boot", 15, machine=3)} | {f"beat 3 {now}": None for now in (13, 14)}
SCRIPTED = {
    "kill": (scripted("kill", nodes=SEATS[:2]), killed(SEATS[:2]), killed(SEATS[:1])),
    "cut": (scripted("cut", machines=[10]), DEAF, {"cut": LATE_CUT | {"step": 0}}),
    "long cut": (scripted("cut", 8, 60, machines=[10]), None, DEAF),
    "power": (scripted("power", machines=[3]), REBOOT, {}),
    "line": (scripted("line"), {"line": event("line", 13, step=0)}, {}),
    "storm": (scripted("storm"), None, {"storm": event("storm", 13, step=0, complete=False)}),
}


@pytest.mark.parametrize("name", SCRIPTED)
def test_a_scripted_fault_that_did_not_happen_voids_the_run(name):
    script, enough, too_little = SCRIPTED[name]
    assert not enough or not list(validity.reasons(changed(script | enough)))
    (reason,) = validity.reasons(changed(script | too_little))
    assert reason.endswith("at 8 s did not happen")


def test_a_machine_that_did_not_finish_voids_the_run():
    assert list(validity.reasons(changed({"finish 3": None}))) == [
        "these machines did not finish: [3]"
    ]


def test_the_rules_import_nothing_of_the_rig_or_the_product():
    for file in (ROOT / "rig/checks").glob("*.py"):
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ImportFrom):
                assert node.level < 2, file
                assert node.level or node.module.split(".")[0] in sys.stdlib_module_names, file
            elif isinstance(node, ast.Import):
                assert {name.name for name in node.names} <= sys.stdlib_module_names, file


def test_every_rule_has_a_planted_violation():
    assert {name.split()[0] for name, _ in PLANTED} == RULES


@pytest.mark.parametrize("name, changes", PLANTED, ids=[name for name, _ in PLANTED])
def test_a_planted_violation_is_caught(name, changes):
    assert name in violations(changes)


@pytest.mark.parametrize(
    "changes",
    [
        NO_QUORUM | killed(SEATS[:3]),
        NO_QUORUM | DEAF,
        NO_QUORUM | {f"beat {machine} 14": {"deaf_to": [10]} for machine in range(10)},
        {"fetch": fetch(12.2, answer(1))},
        {"honest": refused("busy", end=ORIGIN + 43), "honest backend": None},
        {"late backend": {"ending": "reset", "received": 3}},
    ],
    ids=["k seats", "deaf", "mute", "concurrent", "busy", "reset"],
)
def test_what_the_promises_allow_is_no_violation(changes):
    assert violations(changes) == set()


WHOLE = content("key", 0, 9000)


@pytest.mark.parametrize(
    "sent, reset, ending, received",
    [
        (WHOLE, False, "clean", 9000),
        (WHOLE[:5000], False, "clean", 5000),
        (b"", True, "reset", 0),
        (WHOLE[:8999] + bytes([WHOLE[8999] ^ 1]), False, "wrong", None),
        (WHOLE[:100] + WHOLE[4196:], False, "wrong", None),
        (WHOLE[:4096] + WHOLE, False, "wrong", None),
    ],
    ids=["whole", "short", "reset", "altered", "gap", "repeat"],
)
def test_the_end_of_a_stream_sees_what_was_done_to_it(sent, reset, ending, received):
    async def receive(connection):
        end = End(connection)
        with end.watched():
            await end.exchange("other key", 10, "key", 0, fin=True)
        return end

    with socket.create_server(("127.0.0.1", 0)) as server:
        ours = socket.create_connection(server.getsockname())
        with server.accept()[0] as theirs:
            theirs.sendall(sent)
            if reset:
                theirs.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                theirs.close()
            else:
                theirs.shutdown(socket.SHUT_WR)
            end = asyncio.run(receive(ours))
    assert end.ending == ending
    assert received in (None, end.received)


def test_the_search_finds_each_form_of_an_address():
    label = "rkeohxlubhyzl7ks3mwtzos5olfgocn7dwkbeg7toseadnapn5oox6yb"
    key = base64.b32decode(label.upper())[:32]
    searcher = Searcher(["10.0.0.2"], [f"{label}.lantern"])
    for form in b"10.0.0.2:5", b"\xff\xff\x0a\0\0\2", b"\2\0\n\n\x0a\0\0\2":
        assert searcher.find(b"from " + form) == ["10.0.0.2"]
    for form in label.encode(), key, key.hex().encode():
        assert searcher.find(b"for " + form) == [f"{label}.lantern"]
    assert searcher.find(b"10.0.0.21 110.0.0.2") == []


def test_a_log_goes_on_after_a_torn_line(tmp_path):
    (tmp_path / "events.jsonl").write_text('{"kind": "boot", "start": 0}\n{"kind": "be\0\0')
    log = Log(tmp_path)
    Recorder(log, 0).note("finish")
    log.compress()
    assert [each["kind"] for each in read_log([tmp_path])] == ["boot", "finish"]
