"""The directory's promises on real processes, as tools/history records and checks them."""

import json
import shutil
import subprocess
import sys
import time

import pytest
from harness import BINARY, eventually
from harness.program import ROOT, assert_no_crash

SEATS = list("abcde")
PAGE = {"tag": 7, "request": "r", "length": 3000, "digest": "c11beb3e1f453f8f"}


def history(*arguments):
    command = [sys.executable, ROOT / "tools/history/history", *arguments]
    return subprocess.run([str(word) for word in command], capture_output=True, text=True)


def verdict(*arguments):
    result = history(*arguments)
    assert result.stdout, result.stderr
    summary = json.loads(result.stdout) | {"details": result.stderr}
    assert result.returncode == bool(summary["violations"])
    return summary


def publish(start, revision, seats=SEATS, period=0):
    answer = dict(period=period, revision=revision, digest=f"d{revision}", acknowledged_by=seats)
    return {"kind": "publish", "start": start, "end": start + 1, "address": "x", "answer": answer}


def fetch(start, revision=None, run="1", **answer):
    if revision:
        found = {"period": 0, "revision": revision, "digest": f"d{revision}", "directories": SEATS}
        answer = found | answer
    who = {"client": "client", "run": run, "fresh": False, "address": "x"}
    return {"kind": "fetch", "start": start, "end": start + 1, "answer": answer, **who}


def visit(outcome="ended", **changes):
    return {"kind": "visit", "start": 20, "end": 21, "outcome": outcome, **PAGE, **changes}


def cut(*nodes):
    return {"kind": "cut", "start": 15, "end": 25, "nodes": nodes}


def cut_late(*nodes):
    return cut(*nodes) | {"start": 64, "end": 70}


SOUND = [
    {"kind": "network", "start": 0, "end": 0, "period": 60, "k": 3},
    *({"kind": "sure", "start": 0, "end": 80, "relay": seat} for seat in "abcdefgh"),
    publish(1, 1),
    publish(3, 2),
    visit(),
]
# The next period's descriptor is acknowledged, and the client is seen to have run for long.
NEXT_FOUND = {"period": 1, "directories": list("defgh")}
NEXT = [fetch(10, 2), publish(40, 1, list("defgh"), period=1)]
# No relay was sure for the 3 s before this one, so a new client's time may be 13 s behind.
BACK = [{"kind": "sure", "start": 83, "end": 200, "relay": "a"}]
PLANTED = {
    "an old revision": ([fetch(20, 1)], "old_revision"),
    "an old revision while the new one is under way": ([fetch(3.5, 1)], None),
    "an old revision with every seat cut off": ([cut(*SEATS), fetch(20, 1)], "old_revision"),
    "a revision acknowledged twice": ([publish(20, 2)], "old_revision"),
    "other bytes": ([fetch(20, 2, digest="other")], "other_digest"),
    "a client that goes back": ([fetch(20, 3), fetch(22, 2)], "client_went_back"),
    "a restarted client that goes back": ([fetch(20, 3), fetch(22, 2, run="2")], None),
    "two acknowledgements": ([publish(20, 3, SEATS[:2])], "too_few_acknowledgements"),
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
    "the last period's, to a new client": ([*NEXT, fetch(65, 2, run="2")], None),
    "the same after 10 s": ([*NEXT, fetch(71, 2, run="2")], "failed_fetch"),
    "an expired descriptor": ([fetch(10, 2), fetch(77, 2)], "expired"),
    "the same, to a new client": ([BACK[0] | {"start": 80}, fetch(87, 2)], "expired"),
    "the same, after the whole network was down": ([*BACK, fetch(87, 2)], None),
    "the same, later than that explains": ([*BACK, fetch(89, 2)], "expired"),
    "the same, to a client that ran on": ([*BACK, fetch(10, 2), fetch(87, 2)], "expired"),
    "a changed byte": ([visit(request="other")], "wrong_bytes"),
    "another service's page": ([visit(tag=8)], "wrong_bytes"),
    "a clean end too early": ([visit(length=0, digest="e3b0c44298fc1c14")], "wrong_bytes"),
    "a reset": ([visit("reset", length=0, digest="e3b0c44298fc1c14")], None),
}


@pytest.mark.parametrize("name", PLANTED)
def test_the_checker_judges(tmp_path, name):
    events, rule = PLANTED[name]
    file = tmp_path / "history"
    file.write_text("".join(json.dumps(event) + "\n" for event in SOUND + events))
    assert verdict("check", file)["violations"] == ({rule: 1} if rule else {})


def test_a_client_that_has_seen_the_next_period_still_gets_the_last(lab):
    now = int(time.time())
    period = next(length for length in range(600, 86400) if 25 <= -now % length <= 30)
    network = lab.network("--period", f"{period}s", relays=24)
    host = lab.host(network, {80: lab.site({})})
    client = lab.client(network)
    address = host.address
    last = client.ask("fetch", address)
    if last["period"] > now // period:
        pytest.skip("the network took until after the rollover to start")
    time.sleep(max(0, (last["period"] + 1) * period - time.time()))
    eventually(lambda: client.ask("fetch", address).get("period") == last["period"] + 1)
    present = client.ask("fetch", address)
    assert not present["later_unknown"]

    host.kill()
    seats = sorted(present["directories"], key=last["directories"].__contains__)
    network.kill(*map(network.node, seats[: present["k"]]))
    fetched = client.ask("fetch", address)
    assert fetched.get("period") == last["period"], fetched
    assert fetched["later_unknown"] and fetched["revision"] >= last["revision"]


def test_the_checker_catches_a_network_whose_disks_all_went_back(lab, tmp_path):
    """No design survives this, which makes it a real violation to be caught."""
    network = lab.network()
    host = lab.host(network, {80: lab.site({})})
    address = host.address
    relays = network.relays()
    record = ["record", tmp_path / "history", "--period", 4 * 3600, "--seconds", 2]

    network.pause(*relays)
    for relay in relays:
        shutil.copy(relay.state / "descriptors.lmdb", tmp_path / relay.name)
    network.resume(*relays)

    def caught_after(*flags):
        assert history(*record, *flags).returncode == 0
        return json.loads(history("check", tmp_path / "history").stdout)

    eventually(lambda: caught_after("--host", host.state)["counts"])
    host.kill()
    network.kill(*relays)
    for relay in relays:
        shutil.copy(tmp_path / relay.name, relay.state / "descriptors.lmdb")
    network.start(*relays)
    fetching = ["--client", lab.client(network).state, "--address", address]
    eventually(lambda: "old_revision" in caught_after(*fetching)["violations"])


@pytest.mark.skipif(
    subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0,
    reason="needs root, for namespaces",
)
def test_a_minute_of_faults(tmp_path):
    faults = "kill_seats freeze_seats split old_disks empty_disks full_disks wipe_authority"
    options = ["--folder", tmp_path, "--relays", 16, "--stretch", 0.15]
    summary = verdict("storm", *options, "--fault", *faults.split(), "restart_all_with_old_disks")
    (tmp_path / BINARY.name).unlink()
    assert not summary["violations"], summary["details"]
    for log in tmp_path.glob("logs/*.log"):
        assert_no_crash(log.read_text(errors="replace"), log)
    counts = summary["counts"]
    assert counts["owed_with_seats_missing"] and counts["visits_ended"]
    assert counts["of_acknowledged_by_fresh_clients"]
    assert counts["of_acknowledged_with_service_dead"]
