"""tools/promises must catch a planted violation of each promise, and pass a record with none."""

import asyncio
import base64
import copy
import socket
import struct
import sys

import pytest
from harness.program import ROOT

sys.path.append(str(ROOT / "tools/promises"))
import verdict  # noqa: E402
from layout import Layout  # noqa: E402
from leaks import Searcher  # noqa: E402
from pump import End, content  # noqa: E402
from recorder import Recorder, read_events  # noqa: E402
from timeline import Timeline  # noqa: E402

LAYOUT = Layout(12)
SERVICE, CLIENT, SEATS = LAYOUT.services[0], LAYOUT.clients[0], LAYOUT.relays[:15:3]
ORIGIN, PERIOD, LENGTH = 6000, 100, 120
"""The run begins with period 100. All authorities are dead from 100 s."""


def event(kind, start, end=None, machine=0, **fields):
    times = {"start": ORIGIN + start, "end": ORIGIN + (end or start + 0.5)}
    return {"kind": kind, "machine": machine} | times | fields


def answer(revision, period=PERIOD):
    seats = {"acknowledged_by": SEATS[:3], "directories": SEATS, "later_unknown": False}
    return {"period": period, "revision": revision, "digest": f"{period}.{revision}"} | seats


def fetch(start, got, service=SERVICE, run="one"):
    return event("fetch", start, service=service, answer=got, client=CLIENT, run=run)


def visit(start, tag, service=SERVICE):
    whole = {"tag": tag, "service": service, "ending": "clean", "expected": 9, "received": 9}
    who = {"client": CLIENT, "run": "one", "identity": tag, "door": "socks", "seconds": 0}
    return {
        tag: event("visit", start, first_byte=ORIGIN + start, error=None, **whole, **who),
        f"{tag} arrival": event(
            "arrival", start, tag=tag, service=service, source=f"fd00::{start}"
        ),
        f"{tag} backend": event("backend", start, **whole),
    }


def refused(error, **more):
    return {"ending": "refused", "error": error, "received": 0} | more


def good_record():
    scenes = {"flood": ORIGIN + 5, "calm": ORIGIN + 18}
    run = {"size": 12, "period": 60, "scenes": scenes, "load_ends": ORIGIN + LENGTH}
    flood = {"sent": 9, "served": 4, "busy": 5, "surplus": 0, "balanced": True}
    record = {
        "older": event("publish", 10, service=SERVICE, answer=answer(1)),
        "publish": event("publish", 12, service=SERVICE, answer=answer(2)),
        "next publish": event("publish", 61, service=SERVICE, answer=answer(1, PERIOD + 1)),
        "fetch": fetch(14, answer(2)),
        "second fetch": fetch(16, answer(2)),
        "next fetch": fetch(65, answer(1, PERIOD + 1)),
        "absent": fetch(14, {"error": "not_found"}, "absent-0"),
        "slowed": event("slowed", 30, 40),
        "flood": event("flood", 30, 40, answer=flood),
        "search": event("search", 119, found=[], relays_found=8, bytes=9),
    }
    record["turned away"] = visit(101, "away", "mortal-8-1-0")["away"] | refused("overloaded")
    record["turned away"]["end"] = ORIGIN + 109
    record |= visit(20, "visit") | visit(35, "honest", LAYOUT.flooded) | visit(110, "late")
    for machine in range(12):
        record[f"boot {machine}"] = event("boot", 0, machine=machine, **run)
        record[f"finish {machine}"] = event("finish", LENGTH, machine=machine)
        for now in range(LENGTH):
            record[f"beat {machine} {now}"] = event("beat", now, machine=machine, deaf_to=[])
    for node in LAYOUT.daemons:
        record[node] = event("status", 1, 2 * LENGTH, node=node, id=node, healthy=True, sure=True)
    for machine, node in enumerate(LAYOUT.authorities):
        record[node] |= {"height": 7, "head": "h"}
        record[f"kill {node}"] = event("fault", 100, LENGTH, machine, node=node, action="kill")
    return record


def violations(changes):
    """Each change updates an event or adds one, or with None removes it."""
    record = good_record()
    for name, change in copy.deepcopy(changes).items():
        record[name] = change and record.get(name, {}) | change
    timeline = Timeline(filter(None, record.values()))
    return {f"{r.__name__} {kind}" for r in verdict.RULES for kind, _ in r(timeline).violations}


def killed(seats):
    return {
        f"kill {seat}": event("fault", 13, 15, int(seat.split("-")[1]), node=seat, action="kill")
        for seat in seats
    }


NO_QUORUM = {"fetch": {"answer": {"error": "no_quorum"}}}
DEATH = event("death", 90, services=["mortal-8-1-0"])
TWIN = answer(2) | {"digest": "x"}
LINGERED = {"end": ORIGIN + 140}
FLOOD = good_record()["flood"]["answer"]
OVERDUE = {"longest_from_point_s": 9.6}
PLANTED = [
    ("fetchable failed_fetch", NO_QUORUM),
    ("fetchable failed_fetch", NO_QUORUM | killed(SEATS[:2])),
    ("fetchable failed_fetch", {"next fetch": {"answer": answer(2) | {"later_unknown": True}}}),
    ("fetchable failed_fetch", {"next fetch": fetch(115, {"error": "no_quorum"}) | LINGERED}),
    ("never_not_found not_found", {"fetch": {"answer": {"error": "not_found"}}} | killed(SEATS)),
    ("never_not_found not_found", {"visit": refused("not_found")}),
    ("never_older old_revision", {"fetch": {"answer": answer(1)}} | killed(SEATS)),
    ("never_older other_digest", {"fetch": {"answer": TWIN}}),
    ("never_older client_went_back", {"fetch": {"answer": answer(3)}}),
    ("never_older old_period", {"next fetch": {"answer": answer(2)}}),
    ("acknowledgements too_few", {"older": {"answer": answer(1) | {"acknowledged_by": SEATS[:2]}}}),
    ("acknowledgements not_newer", {"older": {"answer": answer(2)}}),
    ("acknowledgements twins", {"twin": good_record()["publish"] | {"answer": TWIN}}),
    ("genuine invented", {"absent": {"answer": answer(5)}}),
    ("genuine misplaced", {"fetch": {"service": LAYOUT.services[1]}}),
    ("whole_or_error wrong_bytes", {"visit": {"ending": "wrong"}}),
    ("whole_or_error wrong_bytes", {"visit": {"ending": "reset", "received": 10}}),
    ("whole_or_error silent_gap", {"visit": {"received": 8}}),
    ("whole_or_error silent_gap", {"visit backend": {"received": 8}}),
    ("at_most_once repeated", {"again": good_record()["visit arrival"]}),
    ("at_most_once wrong_service", {"visit arrival": {"service": LAYOUT.services[1]}}),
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
    ("busy_not_silent silent", {"flood": {"answer": FLOOD | {"busy": 4, "silent": 1}}}),
    ("busy_not_silent late", {"flood": {"answer": FLOOD | {"wait_s": {"max": 12.1}}}}),
    ("busy_not_silent late_from_point", {"flood": {"answer": FLOOD | OVERDUE}}),
    ("busy_not_silent answered_twice", {"flood": {"answer": FLOOD | {"surplus": 1}}}),
    ("busy_not_silent not_told_busy", {"flood": {"answer": FLOOD | {"balanced": False}}}),
    ("busy_not_silent not_told_busy", {"flood": {"answer": FLOOD | {"repeated": {"gone": 1}}}}),
    ("busy_not_silent no_account", {"flood": {"answer": {}}}),
    ("honest_in_a_flood neither_served_nor_busy", {"honest": refused("timeout")}),
    ("reachable failed_or_slow", {"visit": refused("offline")}),
    ("reachable failed_or_slow", {"visit": {"first_byte": ORIGIN + 31}}),
    ("without_authorities failed", {"late": refused("no_quorum")}),
    ("no_addresses address_found", {"search": {"found": ["10.0.0.11"]}}),
    ("never_forks fork", {"authority-1": {"head": "other"}}),
    ("recovers unwell", {SEATS[0]: {"healthy": False}}),
    ("never_crashes crash", {"crash": event("crash", 50, node=SEATS[0], status=-11)}),
    ("complete unfinished", {"finish 3": None}),
]


def test_a_good_record_passes_and_an_untested_promise_does_not(capsys):
    record = good_record()
    assert verdict.report(list(record.values()), 3) == 0
    record["flood"]["answer"] |= {"served": 9, "busy": 0}
    assert verdict.report(list(record.values()), 3) == 1
    assert "Not tested: busy_not_silent, honest_in_a_flood." in capsys.readouterr().out


def test_a_run_that_is_never_calm_after_its_faults_does_not_pass(capsys):
    record = good_record()
    record["boot 0"]["scenes"]["calm"] = ORIGIN + 100
    assert verdict.report(list(record.values()), 3) == 1
    assert "Not tested: reachable, recovers." in capsys.readouterr().out


def test_every_rule_has_a_planted_violation():
    assert {name.split()[0] for name, _ in PLANTED} == {rule.__name__ for rule in verdict.RULES}


@pytest.mark.parametrize("name, changes", PLANTED, ids=[name for name, _ in PLANTED])
def test_a_planted_violation_is_caught(name, changes):
    assert name in violations(changes)


@pytest.mark.parametrize(
    "changes",
    [
        NO_QUORUM | killed(SEATS[:3]),
        NO_QUORUM | {f"beat 10 {now}": {"deaf_to": list(range(10))} for now in (13, 14)},
        NO_QUORUM | {f"beat {machine} 14": {"deaf_to": [10]} for machine in range(10)},
        {"fetch": fetch(12.2, answer(1))},
        {"next fetch": {"answer": answer(2), "run": "new"}},
        {"honest": refused("busy", end=ORIGIN + 43), "honest backend": None},
        {"late backend": {"ending": "reset", "received": 3}},
    ],
    ids=["k seats", "deaf", "mute", "concurrent", "new client", "busy", "reset"],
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


def test_a_record_goes_on_after_a_torn_line(tmp_path):
    path = tmp_path / "record.jsonl"
    path.write_text('{"kind": "boot"}\n{"kind": "be\0\0')
    recorder = Recorder(path, 0)
    recorder.note("finish")
    recorder.compress()
    assert [each["kind"] for each in read_events(path.with_suffix(".xz"))] == ["boot", "finish"]
