"""The roster stops rather than forks, and its operators can restart it."""

import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, run, wrong_by
from harness.guides import Guide

PAGE = {"/": b"hello"}
STRANGER = "ab" * 32
# Longer than the gap between two entries, and a restarted authority's silence.
QUIET = 12


def seen_by(authority):
    return json.loads(run("network", "status", "--state", authority.state, "--json").stdout)


def trouble(node):
    return node.status().get("trouble") or ""


def vote(authorities, *motion):
    for authority in authorities:
        run("authority", "vote", "--state", authority.state, *motion)


def bar_a_stranger(authorities):
    vote(authorities, "bar", STRANGER)
    eventually(lambda: all(seen_by(each)["barred"] for each in authorities), "the ruling")


def wait_until_well(*nodes):
    eventually(lambda: all(node.status()["healthy"] for node in nodes), "all to be well")


def assert_stays_at(authorities, height):
    end = time.monotonic() + QUIET
    while time.monotonic() < end:
        assert max(each.status()["height"] for each in authorities) <= height
        time.sleep(0.5)


def recovery(command, authority, file, *flags, status=0):
    return run("recovery", command, "--state", authority.state, file, *flags, status=status)


def recover_by_the_guide(lab, signers, history=None):
    folder = lab.folder("operators")

    def follow(authority, skip):
        flags = f" --from {history}" if history and skip == 0 else ""
        words = {"recovery.bin": f"recovery.bin --state {authority.state}{flags}"}
        guide = Guide("founding.md", folder, words)
        for _ in range(skip):
            guide.take("When the roster stops")
        return guide.run("When the roster stops")

    eventually(lambda: recovery("draft", signers[0], folder / "try", status=None).returncode == 0)
    assert "has none yet" in follow(signers[0], 0)
    said = [follow(signer, 1) for signer in signers]
    assert ["is recovered" in text for text in said] == [False] * (len(signers) - 1) + [True]
    return folder / "recovery.bin"


def back_up(lab, network, nodes):
    backups = lab.folder("backups")
    network.stop(*nodes)
    for each in nodes:
        shutil.copytree(each.state, backups / each.name, ignore=shutil.ignore_patterns("*.sock"))
    network.start(*nodes)
    return backups


def restore(network, nodes, backups):
    for each in nodes:
        shutil.rmtree(each.state)
        shutil.copytree(backups / each.name, each.state)
    network.start(*nodes)


def grow(authority, height):
    while (before := authority.status()["height"]) < height:
        vote([authority], "approve", os.urandom(32).hex())
        eventually(lambda: authority.status()["height"] > before, "an entry")


def assert_a_new_revision_is_fetched(host, client):
    published = eventually(lambda: host.ask("publish").get("revision"), "an acknowledgement")
    fetched = eventually(lambda: client.ask("fetch", host.address).get("revision"), "a quorum")
    assert fetched >= published


def test_three_empty_disks_wait_for_a_recovery_entry(lab):
    network = lab.network(relays=12)
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    dead = lab.host(network, {80: lab.site(PAGE)})
    address = dead.address
    owed = eventually(lambda: dead.ask("publish").get("revision"), "an acknowledgement")
    dead.kill()
    *wiped, stopped = authorities = network.authorities()
    network.stop(stopped)
    bar_a_stranger(wiped)
    network.kill(*wiped)
    network.pause(*network.relays())
    for authority in wiped:
        authority.empty_state()
    network.start(stopped)
    behind = stopped.status()["height"]
    network.start(*wiped)
    assert_stays_at(authorities, behind)
    eventually(lambda: all("recovery entry" in trouble(each) for each in wiped), "the advice")
    early = lab.folder("early") / "file"
    eventually(lambda: "0 of 12 relays" in recovery("draft", stopped, early, status=1).stderr)
    recovery("draft", stopped, early, "--force")

    network.resume(*network.relays())
    eventually(lambda: all(seen_by(each)["barred"] for each in authorities), "the newest head")
    assert "would lose" in recovery("sign", wiped[0], early, status=1).stderr
    eventually(lambda: "revision" in client.ask("fetch", address), "the old ring to answer")
    file = recover_by_the_guide(lab, [stopped, *wiped[:2]])

    wait_until_well(*authorities)
    assert all(seen_by(each)["barred"] == [STRANGER] for each in authorities)
    assert "recovered since" in recovery("sign", wiped[2], file, status=1).stderr
    assert "need no recovery" in recovery("draft", stopped, early, status=1).stderr
    assert_a_new_revision_is_fetched(host, client)
    assert client.get(host.address) == b"hello"
    assert lab.client(network).ask("fetch", address).get("revision", 0) >= owed


def test_a_fork_stops_fetches_but_not_visits_until_a_recovery_entry(lab):
    network = lab.network(relays=12)
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    address = host.address
    *restored, other = authorities = network.authorities()
    backups = back_up(lab, network, restored)
    bar_a_stranger(restored)
    signed = restored[0].status()["height"]
    eventually(lambda: network.relays()[0].status()["roster_height"] >= signed)

    # Three old disks are two more faults than the network survives.
    network.kill(*authorities)
    network.pause(*network.relays())
    restore(network, restored, backups)
    eventually(lambda: restored[0].status()["height"] >= signed, "a second branch")
    network.resume(*network.relays())
    network.start(other)
    everyone = [*network.nodes(), host, client]
    eventually(lambda: all("forked" in trouble(node) for node in everyone), "the proof", 60)

    relay = network.relays()[0]
    network.kill(*authorities, relay)
    network.start(relay)
    assert "forked" in trouble(relay)
    network.start(*authorities)
    with ThreadPoolExecutor() as pool:
        published = pool.submit(host.ask, "publish")
        fetched = pool.submit(client.ask, "fetch", address)
        assert lab.client(network).get(address) == b"hello"
        assert "error" in published.result() and fetched.result()["error"] == "no_quorum"

    recover_by_the_guide(lab, restored, history=relay.state / "roster")
    wait_until_well(*network.nodes(), host, client)
    assert all(seen_by(each)["barred"] == [STRANGER] for each in authorities)
    assert_a_new_revision_is_fetched(host, client)


@pytest.mark.parametrize("handover", [False, True])
def test_a_recovery_from_a_fork_keeps_the_branch_that_the_relays_are_on(lab, handover):
    network = lab.network(relays=12)
    *restored, other = authorities = network.authorities()
    backups = back_up(lab, network, [*restored, network.relays()[0]])
    if handover:
        vote(restored, "remove", other.id)
        eventually(lambda: len(seen_by(restored[0])["authorities"]) == 3, "the handover")
    bar_a_stranger(restored)
    signed = restored[0].status()["height"]
    eventually(lambda: all(each.status()["roster_height"] >= signed for each in network.relays()))

    network.kill(*authorities)
    network.pause(*network.relays())
    restore(network, restored, backups)
    # The branch that nobody follows is the longer.
    while restored[0].status()["height"] <= signed + 5:
        relay = os.urandom(32).hex()
        vote(restored, "approve", relay)
        eventually(lambda: relay in seen_by(restored[0])["approved"], "an entry")
    network.resume(*network.relays())
    eventually(lambda: all("forked" in trouble(each) for each in restored), "the proof", 60)

    # A relay's file can be from before the branches parted.
    old_file = backups / network.relays()[0].name / "roster"
    recover_by_the_guide(lab, restored, history=old_file if handover else None)
    wait_until_well(*restored, *network.relays())
    assert all(seen_by(each)["barred"] == [STRANGER] for each in restored)


def test_a_draft_from_a_file_that_is_far_behind_the_relays_is_refused(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    old_file = lab.folder("operator") / "roster"
    network.stop(authority)
    shutil.copy(authority.state / "roster", old_file)
    network.start(authority)
    grow(authority, authority.status()["height"] + 260)
    backups = back_up(lab, network, [authority])
    grow(authority, authority.status()["height"] + 3)
    newest = authority.status()["height"]
    eventually(lambda: all(each.status()["roster_height"] >= newest for each in network.relays()))
    network.kill(authority)
    network.pause(*network.relays())
    restore(network, [authority], backups)
    grow(authority, authority.status()["height"] + 3)
    network.resume(*network.relays())
    eventually(lambda: "forked" in trouble(authority), "the proof", 60)

    def draft(*flags):
        return recovery("draft", authority, backups / "draft", "--json", *flags, status=None)

    eventually(lambda: json.loads(draft().stdout).get("height", 0) >= newest, "the newest head")
    assert "too far past" in draft("--from", old_file).stdout
    assert draft("--from", old_file, "--force").returncode == 0


def test_relays_that_leapt_from_another_branch_show_the_fork_once_an_authority_returns(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    *others, honest, witness = network.relays()
    network.stop(*others, honest)
    backups = back_up(lab, network, [authority])
    # Only the witness follows the branch that the backup drops.
    grow(authority, authority.status()["height"] + 2)
    signed = authority.status()["height"]
    eventually(lambda: witness.status()["roster_height"] >= signed, "the entry")
    network.stop(witness)
    network.kill(authority)
    restore(network, [authority], backups)
    network.start(*others)
    grow(authority, signed + 300)
    eventually(lambda: all(each.status()["roster_height"] >= signed + 300 for each in others))
    network.stop(authority)

    def leap(relay):
        network.start(relay)
        eventually(lambda: relay.status()["roster_height"] >= signed + 300, "the snapshot", 60)
        network.stop(relay)

    leap(honest)
    leap(witness)
    network.start(authority, honest)
    eventually(lambda: (honest.state / "left-roster").stat().st_size < 100, "the check")
    assert not authority.status()["forked"]
    network.start(witness)
    eventually(lambda: all("forked" in trouble(each) for each in network.nodes()), "the proof", 60)


def fork_by_a_handover(lab, network, restored, hand_over):
    """The relays' branch has a ruling, and that of the restored authorities has a handover."""
    backups = back_up(lab, network, restored)
    bar_a_stranger(restored)
    vote(restored, "approve", "cd" * 32)
    eventually(lambda: seen_by(restored[0])["approved"], "a second entry")
    signed = restored[0].status()["height"]
    eventually(lambda: all(each.status()["roster_height"] >= signed for each in network.relays()))
    network.kill(*network.authorities())
    network.pause(*network.relays())
    restore(network, restored, backups)
    hand_over()
    network.resume(*network.relays())
    eventually(lambda: all("forked" in trouble(each) for each in network.relays()), "the proof", 60)


def forget_rosters(network, authorities):
    network.stop(*authorities)
    for each in authorities:
        (each.state / "roster").unlink()
    network.start(*authorities)


@pytest.mark.parametrize("kept", ["theirs", "the_relays"])
def test_authorities_see_a_fork_though_their_own_branch_has_a_handover(lab, kept):
    network = lab.network(relays=12)
    *restored, gone = network.authorities()

    def hand_over():
        vote(restored, "remove", gone.id)
        eventually(lambda: len(seen_by(restored[0])["authorities"]) == 3, "the handover", 60)

    fork_by_a_handover(lab, network, restored, hand_over)
    eventually(lambda: all(each.status()["forked"] for each in restored), "the proof", 10)
    file = lab.folder("operator") / "file"
    eventually(lambda: "12 relays follow" in recovery("draft", restored[0], file, status=1).stderr)
    if kept == "theirs":
        recovery("draft", restored[0], file, "--force")
        for each in restored:
            recovery("sign", each, file)
    else:
        theirs = ("--from", network.relays()[0].state / "roster", "--force")
        assert "move the file" in recovery("draft", restored[0], file, *theirs, status=1).stderr
        forget_rosters(network, restored)
        recover_by_the_guide(lab, restored)
    wait_until_well(*restored, *network.relays())
    after = seen_by(restored[0])
    expected = (3, []) if kept == "theirs" else (4, [STRANGER])
    assert (len(after["authorities"]), after["barred"]) == expected
    assert_a_new_revision_is_fetched(lab.host(network, {80: lab.site(PAGE)}), lab.client(network))


def test_an_authority_whose_handover_retired_the_keys_of_a_fork_says_how_to_recover(lab):
    network = lab.network(relays=12, authorities=1)
    (founder,) = network.authorities()
    folder, address = lab.folder("new"), ["--advertise", f"127.0.0.1:{lab.port()}"]
    card = folder / "card"
    card.write_text(run("authority", "init", "--state", folder / "state", *address).stdout)
    heirs = []

    def hand_over():
        heirs.append(lab.daemon("authority", "--network", network.file, *address, folder=folder))
        vote([founder], "add", card)
        eventually(lambda: heirs[0].status().get("voting"), "the newcomer to vote", 60)
        vote([founder, *heirs], "remove", founder.id)
        eventually(lambda: len(seen_by(founder)["authorities"]) == 1, "the handover", 60)

    fork_by_a_handover(lab, network, [founder], hand_over)
    eventually(lambda: "move the file 'roster'" in trouble(founder), "the advice")
    heirs[0].stop()
    forget_rosters(network, [founder])
    recover_by_the_guide(lab, [founder])
    wait_until_well(*network.nodes())
    assert seen_by(founder)["barred"] == [STRANGER]


@pytest.mark.parametrize("count", [1, 4])
def test_the_chain_survives_the_loss_of_every_authoritys_disk(lab, count):
    network = lab.network(relays=12, authorities=count)
    authorities = network.authorities()
    bar_a_stranger(authorities[:3])
    network.kill(*authorities)
    for authority in authorities:
        authority.empty_state()
    network.start(*authorities)
    eventually(lambda: all("too many" in trouble(each) for each in authorities), "the advice")
    file = recover_by_the_guide(lab, authorities[:3])
    wait_until_well(*network.nodes())
    assert seen_by(authorities[-1])["barred"] == [STRANGER]

    file.write_bytes(file.read_bytes().replace(b"\n", b"\r\n"))
    assert "as a binary file" in recovery("sign", authorities[0], file, status=2).stderr


def test_founders_who_have_only_their_keys_can_start_a_network_that_has_no_roster(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    network.kill(*network.nodes())
    for node in network.nodes():
        node.empty_state()
    network.start(authority)
    network.start(*network.relays())
    eventually(lambda: "too many" in trouble(authority), "the advice")
    file = lab.folder("operator") / "file"
    assert "found the network anew" in recovery("draft", authority, file, status=1).stderr
    recovery("draft", authority, file, "--force")
    assert "is recovered" in recovery("sign", authority, file).stdout
    wait_until_well(*network.nodes())


def test_a_recovery_entry_brings_back_time_that_a_quorum_ran_ahead(lab):
    network = lab.network(relays=12)
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    address = host.address
    for _ in range(6):
        owed = eventually(lambda: host.ask("publish").get("revision"), "an acknowledgement")
    *wrong, right = authorities = network.authorities()
    network.stop(*wrong)
    names = [each.name for each in wrong]
    run("testnet", "start", network.folder, *names, env=os.environ | wrong_by(730 * 86400))
    eventually(lambda: all("days behind" in str(each.status()) for each in (right, host, client)))
    # Its hellos go to the listed points, each of which then forgets the periods before.
    wary = lab.client(network, "--separate-hello")

    def visit():
        return wary.curl(f"http://{address}/", "--proxy-user", f"{time.time()}:x").stdout

    eventually(lambda: visit() == b"hello", "a visit while time is ahead")
    for _ in range(20):
        visit()
    network.stop(*wrong)
    network.start(*wrong)
    eventually(lambda: "past its clock" in trouble(right), "the advice")
    recover_by_the_guide(lab, wrong)
    wait_until_well(*authorities, *network.relays(), host, client)
    assert not right.status()["clock"]
    assert eventually(lambda: client.ask("fetch", address).get("revision"), "a quorum") >= owed
    assert_a_new_revision_is_fetched(host, client)
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")
    wait_until_well(wary)
    eventually(lambda: visit() == b"hello", "a visit by a listed point")


def test_a_vote_for_a_newcomer_waits_until_it_runs(lab):
    network = lab.network(relays=12)
    dead, *voters = network.authorities()
    network.kill(dead)
    folder = lab.folder("new")
    address = ["--advertise", f"127.0.0.1:{lab.port()}"]
    card = folder / "card"
    card.write_text(run("authority", "init", "--state", folder / "state", *address).stdout)
    # Either would leave fewer running than the new quorum.
    vote(voters, "add", card)
    vote(voters, "remove", voters[0].id)
    height = voters[1].status()["height"]
    eventually(lambda: voters[1].status()["height"] > height + 1, "the roster to go on", 45)
    held = [each["why"] for each in seen_by(voters[1])["held"]]
    assert "nothing answers" in held[0] and "only 2 of the 3" in held[1]
    vote(voters, "remove", voters[0].id, "--withdraw")

    new = lab.daemon("authority", "--network", network.file, *address, folder=folder)
    eventually(lambda: new.status().get("healthy"), "the newcomer to vote")
    assert seen_by(new)["quorum"].startswith("needs 4 of 5")


def test_an_authority_that_cannot_sync_its_vote_casts_none(lab):
    network = lab.network(relays=12)
    dead, failing, *others = network.authorities()
    network.kill(dead)
    fault = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO"]
    tracing = ["-f", "-o", "/dev/null", "-p", str(failing.pid)]
    tracing += ["-P", str(failing.state / "votes.draft")]
    with subprocess.Popen(["strace", *tracing, *fault], stderr=subprocess.PIPE) as strace:
        try:
            assert b"attached" in strace.stderr.readline()
            # It may have voted at the next height already.
            height = max(each.status()["height"] for each in (failing, *others)) + 1
            vote([failing, *others], "bar", STRANGER)
            eventually(lambda: "not voting" in trouble(failing), "the failure", 45)
            assert_stays_at(others, height)
            assert not seen_by(others[0])["barred"]
        finally:
            strace.terminate()
    eventually(lambda: seen_by(others[0])["barred"], "the ruling")
