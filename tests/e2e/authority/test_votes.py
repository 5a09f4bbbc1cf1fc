"""Parameters that change on a running network, and what a vote's reply means."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import eventually, run
from harness.next_release import NEXT, NextRelease
from authority.test_recovery import PAGE, STRANGER, seen_by, vote, wait_until_well


def said(authority, *words, status=0):
    return run("authority", "vote", "--state", authority.state, *words, status=status)


def test_a_vote_on_the_cap_changes_a_running_relays_weight_and_moves_no_guard(lab):
    network = lab.network(relays=12)
    *voters, watcher = network.authorities()
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    flags = ["--listen", f"127.0.0.1:{lab.port()}", "--bandwidth", "80MB/s"]
    fast = lab.daemon("relay", "--network", network.file, *flags)
    name = eventually(lambda: fast.status().get("id"))

    def weight():
        return {row["id"]: row["weight"] for row in seen_by(watcher)["relays"]}.get(name)

    def pins():
        stored = (host.state / "guards").read_bytes()
        return [stored.count(bytes.fromhex(relay.id)) for relay in network.relays()]

    eventually(lambda: weight() == 2500, "its listing, unmeasured")
    assert host.address
    before = pins()
    for authority, spelling in zip(voters, ["2MB/s", "16Mbit/s", "2000"]):
        said(authority, "set", "most_weight", spelling)
    eventually(lambda: weight() == 2000, "the new cap")
    assert "most_weight 2000kB/s" in run("network", "status", "--state", watcher.state).stdout
    vote(voters, "set", "most-weight", "1MB/s")
    eventually(lambda: {row["weight"] for row in seen_by(watcher)["relays"]} == {1000})
    assert client.get(host.address) == b"hello"
    vote(voters, "set", "most_weight", "1600")
    eventually(lambda: weight() == 1600, "the higher cap")
    vote(voters, "set", "most_weight", "default")
    eventually(lambda: weight() == 2500, "the network file's cap")
    assert pins() == before


def test_a_vote_past_the_bounds_is_refused(lab, network):
    authority = network.authorities()[0]
    for key, value, why in [
        ("most_weight", "999", "from 1000kB/s to 1250000kB/s"),
        ("most_weight", "11Gbit/s", "from 1000kB/s to 1250000kB/s"),
        ("most_weight", "fast", "not a rate"),
        ("probation", "1s", "from 2s to 365d"),
        ("settling", "0s", "takes one of most_weight, probation, start.base, require.base"),
        ("start.base", "2020-01-01", "give a time after"),
        ("start.base", "2099-02-30", "give a time"),
        ("start.base", "9999-01-01", "must be from"),
    ]:
        refused = said(authority, "set", key, value, status=None)
        assert refused.returncode == 2 and why in refused.stderr
    assert seen_by(authority)["waiting"] == []


def test_operators_in_different_zones_vote_for_one_time(lab):
    network = lab.network(relays=12)
    *voters, watcher = network.authorities()
    spellings = ["2099-03-01T00:00:00Z", "2099-03-01 02:00 +02:00", "2099-03-01"]
    for authority, spelling in zip(voters, spellings):
        said(authority, "set", "start.base", spelling)
    vote(voters, "set", "require.base", "soon")
    eventually(lambda: {"start.base", "require.base"} <= seen_by(watcher)["parameters"].keys())
    text = run("network", "status", "--state", watcher.state).stdout
    assert "start.base 2099-03-01T00:00:00Z" in text
    assert "capability base: 100.0% of the weight" in text
    assert "too late" in said(watcher, "set", "require.base", "never", status=1).stderr
    wait_until_well(*network.relays())


def test_a_withdrawal_says_withdrawn_carried_or_unknown(lab):
    network = lab.network(relays=12)
    first, *others = network.authorities()

    def withdraw():
        done = said(first, "bar", STRANGER, "--withdraw", "--json", status=None)
        return json.loads(done.stdout)["error" if done.returncode else "outcome"]

    assert withdraw() == "failed"
    vote([first], "bar", STRANGER)
    network.stop(*others)
    assert withdraw() == "unknown"
    network.start(*others)
    eventually(lambda: withdraw() == "withdrawn", "the next entry")
    vote([first, *others[:2]], "bar", STRANGER)
    eventually(lambda: seen_by(first)["barred"], "the ruling")
    assert withdraw() == "carried"


def test_a_withdrawal_in_doubt_is_still_unknown_after_a_restart(lab):
    network = lab.network(relays=12)
    first, *others = network.authorities()
    vote([first], "bar", STRANGER)
    network.stop(*others)
    words = ["bar", STRANGER, "--withdraw", "--json"]
    with ThreadPoolExecutor(1) as thread:
        thread.submit(said, first, *words, status=None)
        eventually(lambda: not seen_by(first)["waiting"], "the vote to be dropped")
        network.kill(first)
    network.start(first)
    assert json.loads(said(first, *words, status=1).stdout)["error"] == "unknown"


def test_an_authority_votes_for_one_value_and_can_withdraw_it_after_going_back(lab):
    network = lab.network(relays=12)
    authority = network.authorities()[0]
    network.stop(authority)
    network.start(authority, **NextRelease(lab).for_run())
    words = ["authority", "vote", "--state", authority.state, "set", "require.next"]
    for _ in range(2):
        run(*words, "soon", executable=NEXT)
    for value in ("2099-01-01", "never"):
        assert "'set require.next soon'" in run(*words, value, executable=NEXT, status=1).stderr

    network.stop(authority)
    network.start(authority)
    assert "upgrade it first" in said(authority, "set", "start.31", "soon", status=2).stderr
    (waiting,) = seen_by(authority)["waiting"]
    eventually(lambda: said(authority, *waiting.split(), "--withdraw", status=None).returncode == 0)
    assert seen_by(authority)["waiting"] == []
