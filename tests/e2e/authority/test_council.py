"""Authorities whose disks, clocks or operators let them down, and what they say of each other."""

import json
import os
import resource
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import eventually, known_issue, promised, run, wrong_by
from harness.enclosed import needs_root, open_folder, program_as
from harness.machines import Internet
from harness.release import Release
from daemon.test_machine_faults import delay_syncs
from authority.test_recovery import (
    assert_stays_at, recovery, seen_by, trouble, vote, wait_until_well,
)


def height(authority):
    return authority.status()["height"]


def await_entries(authority, count, **patience):
    goal = height(authority) + count
    eventually(lambda: height(authority) >= goal, "the roster to go on", **patience)


def restart(network, *nodes, **options):
    network.stop(*nodes)
    run("testnet", "start", network.folder, *(each.name for each in nodes), **options)


def test_an_authority_with_a_full_disk_is_not_counted_as_voting(lab):
    full, leaving, *others = lab.network(relays=12).authorities()
    eventually(lambda: seen_by(leaving)["restart"]["safe"], "all to vote")
    resource.prlimit(full.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    eventually(lambda: "not voting" in trouble(full), "the full disk to show")
    eventually(lambda: not any(seen_by(each)["restart"]["safe"] for each in (leaving, *others)))
    vote([leaving, *others], "remove", leaving.id)
    assert "only 2 of the 3" in seen_by(others[0])["held"][0]["why"]
    await_entries(others[0], 1)
    assert len(seen_by(others[0])["authorities"]) == 4

    resource.prlimit(full.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    eventually(lambda: len(seen_by(others[0])["authorities"]) == 3, "the removal")


def test_a_change_of_authorities_that_is_withdrawn_too_late_was_carried(lab):
    network = lab.network(relays=12, authorities=1)
    (founder,) = network.authorities()
    folder, command = newcomer(lab, network)
    new = lab.daemon(*command, folder=folder)

    def withdraw(*motion):
        words = ["authority", "vote", "--state", founder.state, *motion, "--withdraw", "--json"]
        return json.loads(run(*words, status=1).stdout)["error"]

    vote([founder], "add", folder / "card")
    eventually(lambda: len(seen_by(founder)["authorities"]) == 2, "the newcomer's seat")
    assert withdraw("add", folder / "card") == "carried"
    leaving = eventually(lambda: len(seen_by(new)["authorities"]) == 2 and new.status()["id"])
    vote([founder, new], "remove", leaving)
    eventually(lambda: len(seen_by(founder)["authorities"]) == 1, "the removal")
    assert withdraw("remove", leaving) == "carried"


def test_the_signer_of_a_needless_draft_votes_again(lab):
    network = lab.network(relays=12)
    signer, other, *absent = network.authorities()
    file = lab.folder("operator") / "recovery.bin"
    network.stop(*absent)
    eventually(lambda: recovery("draft", signer, file, status=None).returncode == 0, "a draft")
    recovery("sign", signer, file)
    restart(network, signer)
    network.start(*absent)
    wait_until_well(signer)
    network.stop(absent[0])
    vote([signer, other, absent[1]], "bar", "ab" * 32)
    eventually(lambda: seen_by(other)["barred"], "an entry that needs its vote")
    assert "would lose" in recovery("sign", other, file, status=1).stderr


def card_of(state, address):
    return run("authority", "init", "--state", state, "--advertise", address).stdout


def newcomer(lab, network):
    """Its folder, which has its card, and its command."""
    folder = lab.folder("newcomer")
    address = f"127.0.0.1:{lab.port()}"
    (folder / "card").write_text(card_of(folder / "state", address))
    return folder, ["authority", "--network", network.file, "--advertise", address]


def test_a_retired_founder_restarts_and_lets_new_nodes_in(lab):
    network = lab.network(relays=12, authorities=1)
    (founder,) = network.authorities()
    folder, command = newcomer(lab, network)
    heir = lab.daemon(*command, folder=folder)
    vote([founder], "replace", founder.id, folder / "card")
    eventually(lambda: heir.status().get("healthy"), "the heir to vote")
    network.stop(founder)
    lab.daemon("authority", "--network", network.file, folder=home_for(lab, founder))
    lab.client(network)


def home_for(lab, node):
    folder = lab.folder("home")
    (folder / "state").symlink_to(node.state)
    return folder


@pytest.mark.parametrize("founders", [1, 4])
def test_a_newcomer_with_only_its_key_is_voted_in(lab, founders):
    network = lab.network(relays=12, authorities=founders)
    folder, command = newcomer(lab, network)
    (folder / "state/votes").unlink()
    new = lab.daemon(*command, folder=folder)
    # Three of four carry it, and a vote that comes after that is refused.
    vote(network.authorities()[:3], "add", folder / "card")
    eventually(lambda: new.status().get("healthy"), "the newcomer to vote")
    assert len(seen_by(new)["authorities"]) == founders + 1


def test_the_roster_goes_on_while_every_sync_takes_seconds(lab):
    authorities = lab.network(relays=12).authorities()
    delay_syncs(lab, [each.pid for each in authorities], 1.5)
    await_entries(authorities[0], 3)


def test_two_slow_clocks_do_not_set_the_networks_time(lab):
    network = lab.network(relays=12)
    *slow, right, paused = network.authorities()
    network.pause(paused)
    lab.callback(network.resume, paused)
    restart(network, *slow, env=os.environ | wrong_by(-300))
    # An entry is never earlier than the last, so a slow time shows once that is a minute old.
    restart(network, right, env=os.environ | wrong_by(300))
    eventually(lambda: "behind its clock" in trouble(right), "the advice")
    assert_stays_at([right, *slow], height(right))


def test_usable_needs_live_directories(lab):
    network = lab.network(relays=16, authorities=1)
    (authority,) = network.authorities()
    visible = [row["id"] for row in seen_by(authority)["relays"] if row["class"] == "visible"]
    for count, relay in enumerate(visible, 1):
        network.kill(network.node(relay))
        eventually(lambda: authority.status()["relays_up"] == 16 - count, "its mark")
        assert seen_by(authority)["usable"] == (len(visible) - count >= 3)


def test_a_network_is_usable_with_too_few_directories_for_a_new_ring(lab):
    network = lab.network("--period", "15s", relays=16, authorities=1)
    (authority,) = network.authorities()
    visible = [row["id"] for row in seen_by(authority)["relays"] if row["class"] == "visible"]
    network.kill(*map(network.node, visible[4:]))

    def usable_by_a_derived_ring():
        seen = seen_by(authority)
        last = max(ring["period"] for ring in seen["rings"])
        return time.time() > (last + 1) * 15 + 2 and seen["usable"] and not seen["trouble"]

    eventually(usable_by_a_derived_ring)


def test_a_network_is_usable_after_its_announced_rings_have_run_out(lab):
    network = lab.network("--period", "15s", relays=12)
    host, client = lab.host(network, {80: lab.site({"/": b"hello"})}), lab.client(network)
    assert client.get(host.address) == b"hello"
    watcher, _, *others = network.authorities()
    network.stop(*others)

    def visits_by_a_derived_ring():
        last = max(ring["period"] for ring in watcher.status()["rings"])
        return time.time() > (last + 1) * 15 + 2

    eventually(visits_by_a_derived_ring)
    eventually(lambda: seen_by(watcher)["usable"], "usable", 30)
    eventually(lambda: client.curl(f"http://{host.address}/").stdout == b"hello", "a visit")


def test_a_vote_can_be_withdrawn_when_it_could_no_longer_be_cast(lab):
    network = lab.network(relays=12)
    first, *others = network.authorities()
    for relay in network.relays():
        vote(others, "approve", relay.id)
    eventually(lambda: len(seen_by(first)["approved"]) == 12, "the approvals")
    vote([first], "admit", "approved")
    network.stop(network.relays()[0])
    eventually(lambda: first.status()["relays_up"] == 11, "its mark")
    vote([first], "admit", "approved", "--withdraw")
    assert seen_by(first)["waiting"] == []


def test_a_test_network_with_a_barred_relay_starts_again(lab):
    network = lab.network(relays=16, authorities=1)
    (authority,) = network.authorities()
    vote([authority], "bar", network.relays()[0].id)
    eventually(lambda: seen_by(authority)["barred"], "the ruling")
    network.down()
    run("testnet", "up", network.folder, "--relays", 16, "--authorities", 1)


def test_a_key_restored_over_a_new_one_does_not_pass_for_unused(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    network.down()
    folder, _ = newcomer(lab, network)
    shutil.copytree(authority.state / "keys", folder / "state/keys", dirs_exist_ok=True)
    restored = lab.daemon("authority", "--network", network.file, folder=folder)
    eventually(lambda: "record" in trouble(restored) or restored.status().get("height"))
    assert height(restored) == 0


def test_only_approved_relays_must_be_enough_in_every_class(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    network.add(16)
    eventually(lambda: sum(row["class"] != "none" for row in seen_by(authority)["relays"]) == 28)
    for row in seen_by(authority)["relays"]:
        if row["class"] == "pinnable":
            vote([authority], "approve", row["id"])
    eventually(lambda: len(seen_by(authority)["approved"]) >= 12, "the approvals")
    words = ["authority", "vote", "--state", authority.state, "admit", "approved"]
    assert "0 directories" in run(*words, status=1).stderr


def test_votes_on_families_leave_a_guard_of_each_colour_and_a_ring(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    address = lab.host(network, {80: lab.site({"/": b"hello"})}).address
    before = {row["id"]: row for row in seen_by(authority)["relays"]}
    guards = [each for each, row in before.items() if "guard" in row["roles"]]
    first, *directories = before.keys() - guards

    def refusals(relays):
        """The votes come at once, so that most are still waiting when the next is judged."""
        words = ["authority", "vote", "--state", authority.state, "family"]
        votes = {each: run(*words, each, "one", status=None) for each in relays}

        def have_taken_effect():
            rows = seen_by(authority)["relays"]
            moved = {row["id"] for row in rows if row["family"] != before[row["id"]]["family"]}
            return all(each in moved for each, done in votes.items() if done.returncode == 0)

        eventually(have_taken_effect, "the families to be set")
        return "".join(done.stderr for done in votes.values())

    assert refusals([first]) == ""
    said = refusals(guards)
    left = [row["colour"] for row in seen_by(authority)["relays"] if "guard" in row["roles"]]
    assert sorted(left) == ["amber", "blue"]
    assert "no amber guard" in said and "no blue guard" in said
    assert "too few unrelated directories" in refusals(directories)

    # Nor may the last guard lose its role while it restarts.
    last = next(row["id"] for row in seen_by(authority)["relays"] if "guard" in row["roles"])
    relay = next(each for each in network.relays() if each.id == last)
    network.stop(relay)
    eventually(lambda: authority.status()["relays_up"] == 11, "it to be marked down")
    assert "that would leave no" in refusals([last])
    network.start(relay)
    eventually(lambda: authority.status()["relays_up"] == 12, "it to return")
    client = lab.client(network)
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")


def test_no_draft_is_made_while_the_roster_goes_on_though_the_clock_is_off(lab):
    network = lab.network(relays=12)
    authority = network.authorities()[0]
    restart(network, authority, env=os.environ | wrong_by(30))
    await_entries(authority, 2)
    wait_until_well(authority)
    file = lab.folder("operator") / "draft"
    assert "need no recovery" in recovery("draft", authority, file, status=1).stderr


def test_a_draft_that_cannot_be_read_is_not_called_damaged(lab, network):
    said = recovery("sign", network.authorities()[0], lab.folder("draft"), status=1).stderr
    assert "Is a directory" in said


def test_a_vote_that_was_carried_in_its_absence_does_not_count_again(lab):
    network = lab.network(relays=12)
    away, *others = network.authorities()
    vote([away], "bar", "ab" * 32)
    vote([away], "bar", "cd" * 32)
    network.stop(away)
    for motion, barred in (("bar", ["ab" * 32]), ("unbar", [])):
        for each in others:
            # The last may find it carried, with the absent one's vote.
            run("authority", "vote", "--state", each.state, motion, "ab" * 32, status=None)
        eventually(lambda: all(seen_by(each)["barred"] == barred for each in others), "the ruling")
    network.start(away)
    wait_until_well(away)
    assert len(seen_by(away)["waiting"]) == 1 and "cd" * 4 in seen_by(away)["waiting"][0]


def test_a_wiped_authority_that_cannot_rejoin_neither_drafts_nor_hurries_a_going_roster(lab):
    network = lab.network(relays=12, authorities=7)
    watcher, *_, wiped, gone = network.authorities()
    network.kill(wiped, gone)
    wiped.empty_state()
    network.start(wiped)
    eventually(lambda: "record of votes is lost" in trouble(wiped), "it to notice")
    eventually(lambda: wiped.status()["relays_heard"] == 12, "the relays")

    def rests():
        before = height(watcher)
        time.sleep(5)
        return height(watcher) == before

    eventually(rests, "a gap between two entries", 60)
    await_entries(wiped, 1)
    file = lab.folder("operator") / "draft"
    assert "need no recovery" in recovery("draft", wiped, file, status=1).stderr


@known_issue
def test_the_roster_goes_on_with_one_authority_wiped_and_one_gone(lab):
    network = lab.network(relays=12)
    watcher, _, wiped, gone = network.authorities()
    network.kill(wiped, gone)
    wiped.empty_state()
    network.start(wiped)
    eventually(lambda: "record of votes is lost" in trouble(wiped), "it to notice")
    with promised():
        await_entries(watcher, 2, seconds=25)


@known_issue
def test_the_roster_goes_on_with_two_authorities_wiped(lab):
    network = lab.network(relays=12)
    watcher, _, *wiped = network.authorities()
    network.kill(*wiped)
    for authority in wiped:
        authority.empty_state()
    network.start(*wiped)
    eventually(lambda: all(height(each) for each in wiped), "them to get the roster")
    with promised():
        await_entries(watcher, 2, seconds=25)


def upgraded_authority(lab, state):
    """The old release's authorities were killed between their precommits and the decision."""
    release = Release(lab)
    release.unpack(Path(__file__).parents[1] / f"states/{state}.tar.xz")
    authorities = release.network.authorities()
    release.testnet("start", *(each.name for each in authorities))
    return authorities[0], release.facts["height"]


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_the_roster_goes_on_after_an_upgrade_in_the_middle_of_a_vote(lab, version):
    authority, stopped_at = upgraded_authority(lab, f"{version}-mid-vote")
    eventually(lambda: height(authority) > stopped_at + 1, "the old entry, and a new one", 60)


@known_issue
def test_the_roster_goes_on_after_an_upgrade_in_the_middle_of_a_vote_on_a_change(lab):
    authority, stopped_at = upgraded_authority(lab, "0.2.0-mid-vote-on-a-bar")
    assert height(authority) == stopped_at
    with promised():
        await_entries(authority, 1, seconds=25)


def test_a_retired_founder_with_only_its_key_lets_new_nodes_in(lab):
    network = lab.network(relays=12, authorities=1)
    (founder,) = network.authorities()
    folder, command = newcomer(lab, network)
    heir = lab.daemon(*command, folder=folder)
    vote([founder], "replace", founder.id, folder / "card")
    eventually(lambda: heir.status().get("healthy"), "the heir to vote")
    eventually(lambda: founder.status()["relays_heard"] == 0, "the relays to leave it")
    network.stop(founder)
    founder.empty_state()
    network.start(founder)
    eventually(lambda: height(founder) > 0, "it to get the roster")
    lab.client(network)


@pytest.mark.parametrize("fault", ["clock", "disk"])
def test_a_newcomer_that_could_not_vote_is_not_voted_in(lab, fault):
    network = lab.network(relays=12, authorities=1)
    (founder,) = network.authorities()
    folder, command = newcomer(lab, network)
    new = lab.daemon(*command, folder=folder, env=wrong_by(300 if fault == "clock" else 0))
    eventually(lambda: new.status().get("height"), "it to follow")
    if fault == "disk":
        resource.prlimit(new.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        for relay in network.relays()[:3]:
            vote([founder], "approve", relay.id)
            await_entries(new, 1)
    vote([founder], "add", folder / "card")
    eventually(lambda: "could not vote" in str(seen_by(founder)["held"]), "the vote to be held")
    assert len(seen_by(founder)["authorities"]) == 1


def test_a_network_whose_relays_all_die_at_once_is_not_usable(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    network.kill(*network.relays())
    eventually(lambda: not seen_by(authority)["usable"], "it to say so")
    assert authority.status()["relays_up"] > 0
    assert seen_by(authority)["authorities"][0]["voting"]


@needs_root
def test_root_can_hand_a_recovery_entry_to_another_users_authority(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    network.stop(authority)
    home = open_folder(lab)
    shutil.copytree(authority.state / "keys", home / "state/keys")
    shutil.copy(network.file, home)
    subprocess.run(["chown", "-R", "4001:4001", home], check=True)
    prefix = program_as(4001, home)
    lost = lab.daemon(
        "authority", "--network", home / network.file.name, folder=home, prefix=prefix
    )
    eventually(lambda: lost.status().get("relays_heard") == 12, "the relays to bring the roster")
    file = lab.folder("operator") / "draft"
    eventually(lambda: recovery("draft", lost, file, status=None).returncode == 0, "a draft")
    assert "is recovered" in recovery("sign", lost, file).stdout


def test_a_restart_is_not_safe_while_two_others_cannot_talk(lab):
    internet = Internet(lab)
    places = [(*internet.machine(v6=False)[:2], lab.folder("authority")) for _ in range(4)]
    for _, address, home in places:
        (home / "card").write_text(card_of(home / "state", f"{address}:9400"))
    file = lab.folder("founders") / "network.toml"
    file.write_text(run("network", "create", *(home / "card" for *_, home in places)).stdout)
    (parted, _, _), (_, other, _) = places[:2]
    parted.shell(f"ip route add prohibit {other}")
    authorities = [
        lab.daemon("authority", "--network", file, folder=home, prefix=machine.prefix)
        for machine, _, home in places
    ]
    watcher = authorities[-1]
    eventually(lambda: watcher.status().get("height"), "an entry")
    eventually(lambda: all(row["voting"] for row in seen_by(watcher)["authorities"]), "all to vote")
    assert not seen_by(watcher)["restart"]["safe"]
    parted.shell(f"ip route del prohibit {other}")
    eventually(lambda: seen_by(watcher)["restart"]["safe"], "the two to hear each other")
