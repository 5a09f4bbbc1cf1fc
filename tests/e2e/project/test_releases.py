"""The state that each release stored still works. record_release.py makes the archives.

Most stored files are made anew when they cannot be read, so each check is one that only the old
contents can pass.
"""

import json
import operator
import re
from pathlib import Path

import pytest
from harness import eventually, run
from harness.arcs import wait_until_down
from harness.release import Release

ARCHIVES = Path(__file__).parents[1] / "releases"
WITH_FIVE_SEATS = sorted(ARCHIVES.glob("0.[123].*"))
PERIOD = 4 * 3600
name_of = operator.attrgetter("name")


@pytest.fixture(params=sorted(ARCHIVES.iterdir()), ids=name_of)
def release(lab, request):
    stored = Release(lab)
    stored.unpack(request.param)
    return stored


def test_a_relay_alone_has_its_id_roster_handshake_key_and_descriptors(release):
    name, count = max(release.facts["descriptors"].items(), key=lambda item: item[1])
    relay = release.network.node(name)
    handshake_keys = (relay.state / "handshake-keys").read_bytes()
    files = set(relay.state.iterdir())
    release.testnet("start", name)
    status = relay.status()
    assert status["id"] == relay.id and status["roster_height"] > 0
    assert status["directory"]["descriptors"] == count > 0
    release.network.down()
    assert set(relay.state.iterdir()) == files
    assert (relay.state / "handshake-keys").read_bytes() == handshake_keys


def test_a_bare_quorum_of_authorities_has_its_roster_votes_and_motions(release):
    quorum = release.network.authorities()[:3]
    release.testnet("start", *(authority.name for authority in quorum))
    status = json.loads(run("network", "status", "--json", "--state", quorum[0].state).stdout)
    assert len(status["relays"]) == 12
    assert status["waiting"] == [release.facts["motion"]]
    # One that had lost its record of votes would wait for the fourth.
    eventually(lambda: quorum[0].status()["height"] > status["height"] + 1, "new entries")


def test_the_network_goes_on_with_its_descriptors_addresses_clients_and_guards(release):
    facts = release.facts
    files = {role: release.folder / role / "state" / "guards" for role in facts["guards"]}
    stored = {role: file.read_bytes() for role, file in files.items()}
    release.up()
    release.start_fixes()
    client = release.client()
    client.wait_until_ready()
    for name, address in facts["addresses"].items():
        fetched = eventually(lambda: client.ask("fetch", address).get("digest"), "a quorum")
        assert fetched == facts["digests"][name]
        assert not list(client.state.glob(f"keys/{address}*"))

    host = release.host()
    for name, address in facts["addresses"].items():
        assert host.address_of(name) == address
        assert "error" not in client.ask("check", f"{address}:80")
    state = release.network.authorities()[0].state
    listed = json.loads(run("network", "status", "--json", "--state", state).stdout)["relays"]
    pinnable = {relay["id"] for relay in listed if relay["class"] == "pinnable"}
    names = {relay.name for relay in release.network.relays() if relay.id in pinnable}
    assert any(names & set(guards) for guards in facts["guards"].values())
    for role, guards in facts["guards"].items():
        eventually(lambda: set(guards) & names <= release.guards(role), f"the {role}'s guards")
        assert pins_in(stored[role], pinnable) <= pins_in(files[role].read_bytes(), pinnable)
        assert pins_in(stored[role], pinnable)
        assert not pins_in(files[role].read_bytes(), {relay["id"] for relay in listed} - pinnable)


@pytest.mark.parametrize("release", [ARCHIVES / "0.4.0.tar.xz"], ids=name_of, indirect=True)
def test_a_client_follows_the_roster_and_waits_until_fixes1_starts(release):
    release.up()
    client = release.client()
    eventually(lambda: "must wait" in (client.status().get("trouble") or ""), "the reason")
    height = client.status()["roster_height"]
    address = release.facts["addresses"]["open"]
    assert "must wait" in json.dumps(client.ask("fetch", address))
    assert client.status()["stems"]["started"] == 0

    release.start_fixes()
    client.wait_until_ready()
    assert client.status()["roster_height"] > height
    assert eventually(lambda: client.ask("fetch", address).get("digest"), "a quorum")


@pytest.mark.parametrize("release", WITH_FIVE_SEATS, ids=name_of, indirect=True)
def test_descriptors_outlast_two_seats_that_never_upgrade_and_then_get_seven(release):
    address, digest = (release.facts[each]["open"] for each in ("addresses", "digests"))
    counts = release.facts["descriptors"]
    gone = sorted(counts, key=counts.get)[-2:]
    upgraded = [node.name for node in release.network.nodes() if node.name not in gone]

    def fetch_from_a_new_client():
        client = release.client()
        client.wait_until_ready()
        found = eventually(lambda: "digest" in (got := client.ask("fetch", address)) and got)
        client.stop()
        return found

    release.testnet("start", *upgraded)
    release.start_fixes()
    stored = fetch_from_a_new_client()
    assert stored["digest"] == digest and len(stored["directories"]) == 5
    wait_until_down(release.network, *map(release.network.node, gone))
    release.testnet("add", "--relays", 8)
    authorities = release.network.authorities()

    def directories():
        state = authorities[0].state
        status = json.loads(run("network", "status", "--json", "--state", state).stdout)
        return sum(relay["up"] and relay["class"] == "visible" for relay in status["relays"])

    eventually(lambda: directories() >= 8)
    # A ring is only as wide as the directories that are up, so the authorities must see none go.
    release.network.stop(*authorities)
    release.network.down()

    release.set_clocks((stored["period"] + 1) * PERIOD)
    release.testnet("start", *(n.name for n in release.network.relays() if n.name not in gone))
    release.testnet("start", *(authority.name for authority in authorities))
    assert fetch_from_a_new_client()["digest"] == digest
    host = release.host()
    assert host.address_of("open") == address
    eventually(lambda: "error" not in host.ask("publish", "open"), "an acknowledgement")
    moved = fetch_from_a_new_client()
    assert moved["period"] == stored["period"] + 1 and len(moved["directories"]) == 7


def pins_in(content, ids):
    """Each mention of those relays, with the random time at which the pin expires."""
    either = b"|".join(re.escape(bytes.fromhex(each)) for each in ids)
    return set(re.findall(b"(?s)(?:" + either + b").{8}", content))
