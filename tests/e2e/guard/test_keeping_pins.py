"""Pins change on the roster's signed word, and on nothing else."""

import json
import os
import resource
import select
import socket
from pathlib import Path

import pytest
from harness import eventually, run
from harness.backends import echo
from harness.clocks import jumping
from harness.founded import Founded, Place
from harness.release import Release
from project.test_releases import pins_in
from guard.test_without_pins import pins_of


def test_a_start_on_another_network_leaves_the_first_ones_guards(lab, network):
    other = lab.network(relays=12, authorities=1)
    source = "127.203.7.1"
    client = lab.client(network, "--source", source)
    guards, stored = network.neighbours(source), (client.state / "guards").read_bytes()
    place = client.command.index(str(network.file))
    seen = []
    for each in (other, network, other, network):
        client.stop()
        client.command[place] = str(each.file)
        client.start()
        client.wait_until_ready()
        (aside,) = client.state.glob("guards-*")
        seen.append(((client.state / "guards").read_bytes(), aside.read_bytes()))
    # The file that the guides say to back up is always for the network in use.
    others = seen[0][0]
    assert others != stored and seen == [(others, stored), (stored, others)] * 2
    assert network.neighbours(source) == guards


def test_an_emptied_guards_file_gets_a_message_that_says_what_to_do(lab, network):
    client = lab.client(network)
    client.stop()
    (client.state / "guards").write_bytes(b"")
    client.start()
    assert client.wait() != 0
    assert "restore it from a backup, or delete it" in client.log.read_text()


def test_a_barred_guard_carries_no_points_and_no_streams(lab):
    network = lab.network(relays=24, authorities=1)
    sources = ("127.203.7.2", "127.203.7.3")
    host = lab.host(network, {80: lab.backend(echo)}, "--source", sources[0])
    address, client = host.address, lab.client(network, "--source", sources[1])

    def echoes(stream):
        stream.sendall(b"ping")
        return stream.recv(4, socket.MSG_WAITALL) == b"ping"

    with client.connect(address) as stream:
        assert echoes(stream)
        guards = [network.node(name) for name in network.neighbours(sources[0])]
        state = network.authorities()[0].state
        for guard in guards:
            run("authority", "vote", "bar", guard.id, "--state", state)
        status = ("network", "status", "--json", "--state", state)
        eventually(lambda: len(json.loads(run(*status).stdout)["barred"]) == len(guards))

        def passes_no_barred_relay(number=iter(range(1000))):
            before = [guard.status()["sent_bytes"] for guard in guards]
            for _ in range(100):
                assert echoes(stream)
            for _ in range(10):
                with client.connect(address, user=f"user{next(number)}") as another:
                    assert echoes(another)
            after = [guard.status()["sent_bytes"] for guard in guards]
            return sum(after) - sum(before) < 10_000

        for node in (host, client):
            ids = [bytes.fromhex(guard.id) for guard in guards]
            eventually(lambda: not any(i in (node.state / "guards").read_bytes() for i in ids))
        eventually(lambda: "error" not in client.ask("check", f"{address}:80"), "new points")
        eventually(passes_no_barred_relay, "traffic to leave the barred relays")


def test_a_bar_that_met_a_full_disk_outlasts_a_restart(lab):
    network = lab.network(relays=24, authorities=1)
    host = lab.host(network, {80: lab.backend(echo)})
    assert host.address
    guard, authority = pins_of(host, network.relays())[0], network.authorities()[0]
    # A clean stop stores the roster.
    host.stop()
    host.start()
    assert host.address

    resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, 0))
    run("authority", "vote", "bar", guard.id, "--state", authority.state)
    status = ("network", "status", "--json", "--state", authority.state)
    eventually(lambda: json.loads(run(*status).stdout)["barred"])
    height = authority.status()["height"]
    eventually(lambda: host.status()["network"]["roster_height"] >= height)
    host.kill()

    # No relay can tell it again, and the barred one's port shows who calls.
    network.stop(authority, *network.relays())
    with socket.create_server(("127.0.0.1", guard.port)) as listener:
        host.start()
        called = select.select([listener], [], [], 30)[0]
    assert not called


def test_guards_that_are_voted_into_one_family_do_not_serve_both_colours(lab):
    network, source = lab.network(relays=24, authorities=1), "127.203.7.9"
    client = lab.client(network, "--source", source)
    first, second = pins_of(client, network.relays())[:6:3]
    stored, state = (client.state / "guards").read_bytes(), network.authorities()[0].state

    def listing(relay):
        listed = json.loads(run("network", "status", "--json", "--state", state).stdout)["relays"]
        return next(line for line in listed if line["id"] == relay.id)

    old = listing(first)["family"]
    run("authority", "vote", "family", first.id, "one operator", "--state", state)
    eventually(lambda: (line := listing(first))["family"] != old and line["roles"], "its role")
    run("authority", "vote", "family", second.id, "one operator", "--state", state)
    eventually(lambda: not listing(second)["roles"], "the second to lose its role")
    height = network.authorities()[0].status()["height"]
    eventually(lambda: client.status()["roster_height"] >= height)
    client.stop()
    client.start()
    client.wait_until_ready()
    assert {first.name, second.name} & network.neighbours(source) == {first.name}
    assert (client.state / "guards").read_bytes() == stored


@pytest.mark.parametrize("side", ["host", "client"])
def test_standbys_take_over_from_guards_that_lost_their_handshake_keys(lab, side):
    network = lab.network(relays=24, authorities=1)
    sources = {"host": "127.203.7.4", "client": "127.203.7.5"}
    host = lab.host(network, {80: lab.backend(echo)}, "--source", sources["host"])
    address, client = host.address, lab.client(network, "--source", sources["client"])
    node = host if side == "host" else client
    stored = (node.state / "guards").read_bytes()
    guards = [network.node(name) for name in network.neighbours(sources[side])]
    network.kill(*network.authorities())
    # It must find them back and answering pings, or it would leave them for being silent.
    node.stop()
    network.kill(*guards)
    for guard in guards:
        (guard.state / "handshake-keys").unlink()
    network.start(*guards)
    node.start()
    client.wait_until_ready()
    eventually(lambda: "error" not in client.ask("check", f"{address}:80"), "a visit")
    assert (node.state / "guards").read_bytes() == stored


def test_visits_go_on_for_days_with_the_authorities_dead(lab):
    clock = lab.folder("clock") / "offset"
    env = jumping(clock) | {"FAKETIME_NO_CACHE": "1"}
    network = lab.network(relays=12, authorities=1, env=os.environ | env)
    host = lab.host(network, {80: lab.site({"/": b"hello"})}, env=env)
    address, client, relays = host.address, lab.client(network, env=env), network.relays()
    network.kill(*network.authorities())
    for hours in (24.5, 26, 6 * 24):
        clock.with_suffix(".new").write_text(f"+{int(hours * 3600)}")
        clock.with_suffix(".new").replace(clock)
        # A request wakes a node, which then finds its timers due.
        for node in (*relays, host, client):
            node.status()
        visit = (f"http://{address}/", "--proxy-user", f"{hours}:x")
        eventually(lambda: client.curl(*visit).stdout == b"hello", f"a visit after {hours} h", 90)


def test_seats_that_lost_their_keys_can_be_asked_before_the_roster_has_settled(lab):
    def place():
        return Place([f"--advertise=127.0.0.1:{lab.port()}"])

    network = Founded(lab, place(), [place() for _ in range(24)], settling="5m")
    host = lab.host(network, {80: lab.backend(echo)})
    address, client = host.address, lab.client(network)
    acknowledged = eventually(lambda: host.ask("publish").get("acknowledged_by"))
    seats = [relay for relay in network.relays if relay.status()["id"] in acknowledged]
    for seat in seats:
        seat.stop()
        (seat.state / "handshake-keys").unlink()
    for seat in seats:
        seat.start()
    # The settled roster has the new keys only after a minute.
    eventually(lambda: "revision" in client.ask("fetch", address), "a fetch", 45)
    eventually(lambda: "revision" in host.ask("publish"), "an acknowledgement")


def test_no_pin_changes_until_the_upgraded_authorities_have_signed(lab):
    """Until then a node cannot know that its roster is the one that they will migrate."""
    release = Release(lab)
    release.unpack(Path(__file__).parents[1] / "releases" / "0.1.0.tar.xz")
    file = release.folder / "client" / "state" / "guards"
    stored = file.read_bytes()
    client = release.client()
    eventually(lambda: client.status().get("trouble"), "the client to find no guard")
    client.stop()
    assert file.read_bytes() == stored

    release.up()
    release.start_fixes()
    client.start()
    client.wait_until_ready()
    eventually(lambda: file.read_bytes() != stored, "its pins to follow the signed classes")


def test_guards_of_release_0_1_0_are_found_again_without_a_roster(lab):
    release = Release(lab)
    release.unpack(Path(__file__).parents[1] / "releases" / "0.1.0.tar.xz")
    state = release.folder / "client" / "state"
    (state / "roster").unlink()
    stored = (state / "guards").read_bytes()
    release.up()
    release.start_fixes()
    release.client().wait_until_ready()
    status = ("network", "status", "--json", "--state", release.network.authorities()[0].state)
    listed = json.loads(run(*status).stdout)["relays"]
    pinnable = {relay["id"] for relay in listed if relay["class"] == "pinnable"}
    assert set() < pins_in(stored, pinnable) <= pins_in((state / "guards").read_bytes(), pinnable)


def test_keys_that_changed_while_a_client_was_off_move_no_guard(lab):
    network, source = lab.network(relays=24, authorities=1), "127.203.7.6"
    client = lab.client(network, "--source", source)
    names = network.neighbours(source)
    guards = [network.node(name) for name in names]
    for late in guards:
        client.stop()
        network.kill(*guards)
        for guard in guards:
            (guard.state / "handshake-keys").unlink()
        network.start(*guards)
        eventually(lambda: all(guard.status()["healthy"] for guard in guards), "their new keys")
        # One of the two brings the roster. Until then the client tries the other's old key.
        network.pause(late)
        client.start()
        eventually(lambda: network.neighbours(source) >= names, "its dials")
        network.resume(late)
        client.wait_until_ready()
        assert network.neighbours(source) == names
