"""Nodes whose pins have left the network, and what others can learn of a node's guards."""

import itertools
import json
import re
import select
import socket
import subprocess
import time
from textwrap import indent
from types import SimpleNamespace

import pytest
from harness import eventually, run
from harness.known import known_issue, promised

PAGE = {"/": b"hello"}


def pins_of(node, relays):
    """In the order of its file: three guards of each colour, and then the vanguards."""
    content = (node.state / "guards").read_bytes()
    found = sorted(
        (match.start(), relay.name)
        for relay in relays
        for match in re.finditer(re.escape(bytes.fromhex(relay.id)), content)
    )
    return [next(relay for relay in relays if relay.name == name) for _, name in found]


def lose_guards_while_off(network, node, meanwhile=lambda: None):
    node.stop()
    guards = pins_of(node, network.relays())[:6]
    network.stop(*guards)
    authority = network.authorities()[0]
    eventually(lambda: authority.status()["relays_up"] == len(network.relays()) - 6)
    meanwhile()
    node.start()


def test_a_share_whose_guards_have_left_is_back_in_seconds(lab):
    network = lab.network(relays=36, authorities=1)
    folder = lab.folder("files")
    (folder / "report").write_text("text")
    share = lab.daemon("share", folder / "report", "--network", network.file)
    eventually(share.lines, "its first address")
    lose_guards_while_off(network, share)
    eventually(share.lines, "its address", 30)


def test_a_host_whose_guards_have_left_is_back_at_once_with_a_roster_from_elsewhere(lab):
    network = lab.network(relays=36, authorities=1)
    host = lab.host(network, {80: lab.site(PAGE)})
    address = host.address

    def copy_roster():
        other = lab.client(network)
        other.stop()
        (host.state / "roster").write_bytes((other.state / "roster").read_bytes())

    lose_guards_while_off(network, host, copy_roster)
    client = lab.client(network)
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")


@pytest.fixture
def host_with_dead_guards(lab):
    network = lab.network(relays=36, authorities=1)
    host = lab.host(network, {80: lab.site(PAGE)})
    address = host.address
    assert host.ask("rejoin") == {"answered_by": "guard"}
    network.kill(*pins_of(host, network.relays())[:6])

    def says_what_it_waits_for():
        return re.search(r"after \d+ min more.*rejoin", host.status().get("trouble", ""))

    eventually(says_what_it_waits_for, "its roster to be stale", 120)
    return network, host, address


@known_issue
def test_a_running_host_outlasts_the_death_of_all_its_guards(lab, host_with_dead_guards):
    network, _, address = host_with_dead_guards
    client = lab.client(network)
    with promised():
        assert client.curl(f"http://{address}/").stdout == b"hello"


def test_rejoin_brings_back_a_host_whose_guards_have_all_died(lab, host_with_dead_guards):
    network, host, address = host_with_dead_guards
    assert "has seen this machine's address" in run("rejoin", "--state", host.state).stdout
    client = lab.client(network)
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")


def test_a_running_client_outlasts_the_death_of_all_its_guards(lab):
    network = lab.network(relays=36, authorities=1)
    client = lab.client(network)
    network.kill(*pins_of(client, network.relays())[:6])
    eventually(lambda: network.authorities()[0].status()["relays_up"] == 30)
    address = lab.host(network, {80: lab.site(PAGE)}).address
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit", 60)


def test_a_client_whose_guards_have_left_starts_as_soon_as_a_new_one(lab):
    network = lab.network(relays=36, authorities=1)
    client = lab.client(network)
    lose_guards_while_off(network, client)
    lab.client(network)
    eventually(lambda: "ready" in client.lines(), "the client to be ready", 10)


@known_issue
def test_a_host_outlasts_the_loss_of_nine_guards_of_a_colour(lab):
    """With 60% of the relays replaced an hour, as many leave in about ten hours."""
    network = lab.network(relays=48, authorities=1)
    host = lab.host(network, {80: lab.site(PAGE)})
    assert host.address
    relays, authority = network.relays(), network.authorities()[0]
    listed = run("network", "status", "--json", "--state", authority.state).stdout
    amber = {line["id"] for line in json.loads(listed)["relays"] if line["colour"] == "amber"}
    gone = []

    def live_guards():
        pins = pins_of(host, relays)
        guards = itertools.takewhile(lambda relay: relay.id in amber, pins)
        return [guard for guard in guards if guard not in gone]

    while len(gone) < 9:
        gone += eventually(live_guards, "a new guard")
        network.stop(*gone)
        eventually(lambda: authority.status()["relays_up"] == 48 - len(gone))
    assert lab.host(network, {80: lab.site(PAGE)}).address
    with promised():
        eventually(live_guards, "a new guard", 5)


def test_a_fallback_that_was_slipped_into_the_network_file_is_not_dialled(lab, network):
    port = lab.port()
    edited = lab.folder("edited") / "network.toml"
    card = f'[[fallback]]\nid = "{network.relays()[0].id}"\naddresses = ["127.0.0.1:{port}"]\n'
    edited.write_text(f"{network.file.read_text()}\n{card}")
    with socket.create_server(("127.0.0.1", port)) as listener:
        client = lab.client(SimpleNamespace(file=edited), wait=False)
        eventually(lambda: "ready" in client.lines())
        assert not select.select([listener], [], [], 0)[0]


def test_the_fingerprint_covers_the_fallbacks(lab, network):
    def fingerprint(text):
        file = lab.folder("file") / "network.toml"
        file.write_bytes(text.encode())
        said = run("network", "fingerprint", "--network", file)
        return said.stdout.strip(), "ignoring the fallback relays" in said.stderr

    def listing(count):
        options = ["--network", network.file, "--state", client.state, "--count", str(count)]
        return run("network", "fallbacks", *options).stdout

    client = lab.client(network)
    client.stop()
    bare, _ = fingerprint(network.file.read_text())
    two, three = listing(2), listing(3)
    stated = re.search(r"# Fingerprint: (.*)", two)[1]
    assert fingerprint(two) == fingerprint(two.replace("\n", "\r\n")) == (stated, False)
    for saved in ("\ufeff" + two, "\n" + two, two.replace("\n", " \n"), indent(two, "  ")):
        assert fingerprint(saved) == (stated, False)
    assert len({bare, stated, fingerprint(three)[0]}) == 3
    moved = re.sub(r':\d+"\]\n*$', ':9"]\n', two)
    as_in_0_2_0 = two.replace(stated, bare)
    assert fingerprint(moved) == fingerprint(as_in_0_2_0) == (bare, True)


def bytes_sent(source):
    """By the port of each relay that has a link from that address."""
    command = ["ss", "-HtniO", "state", "established", "src", source]
    rows = subprocess.check_output(command, text=True).splitlines()
    return {
        int(row.split()[3].rpartition(":")[2]): int(sent[1])
        for row in rows
        # A connection that has only just opened has no such field.
        if (sent := re.search(r"bytes_sent:(\d+)", row))
    }


def silence_the_roster(lab, network, client):
    """For the next half minute, the client has no reason of its own to ask a guard for it."""
    state = network.authorities()[0].state
    run("authority", "vote", "bar", "11" * 32, "--state", state)
    status = ("network", "status", "--json", "--state", state)
    eventually(lambda: json.loads(run(*status).stdout)["barred"], "the vote to count")
    height = network.authorities()[0].status()["height"]
    network.pause(*network.authorities())
    lab.callback(network.resume, *network.authorities())
    eventually(lambda: client.status()["roster_height"] >= height, "the entry")


def test_a_directory_cannot_make_a_client_call_on_its_guard_of_the_other_colour(lab):
    network = lab.network(relays=24, authorities=1)
    source, site = "127.203.7.10", lab.site(PAGE)
    host = lab.host_many(network, {f"s{n}": {80: site} for n in range(24)})
    addresses = [host.address_of(f"s{n}") for n in range(24)]
    client = lab.client(network, "--source", source)
    pins = pins_of(client, network.relays())
    amber, blue = pins[0].port, pins[3].port

    def sent_during(work):
        before = bytes_sent(source)
        work()
        after = bytes_sent(source)
        return after[amber] - before[amber], after[blue] - before[blue]

    def seats_and_colour(address):
        found = {}
        to_amber, to_blue = sent_during(lambda: found.update(client.ask("fetch", address)))
        return address, set(found["directories"]), to_blue > to_amber

    known = [seats_and_colour(address) for address in addresses]
    address, seat, unharmed = next(
        (address, seat, other)
        for address, seats, is_blue in known
        for other, its_seats, other_is_blue in known
        if is_blue and not other_is_blue
        for seat in seats - its_seats
    )
    silence_the_roster(lab, network, client)
    network.kill(network.node(seat))
    # An amber stem may have ended there. This has it replaced now, and any probe is gone in 10 s.
    client.ask("fetch", unharmed)
    time.sleep(12)
    to_amber, to_blue = sent_during(lambda: (client.ask("fetch", address), time.sleep(3)))
    assert to_amber == 0 < to_blue


@known_issue
def test_a_client_outlasts_a_split_that_takes_its_guards_of_a_colour(lab):
    network = lab.network(relays=24, authorities=1)
    client = lab.client(network)
    # As in a split, the roster goes on listing them.
    network.pause(*network.authorities())
    lab.callback(network.resume, *network.authorities())
    network.kill(*pins_of(client, network.relays())[:3])

    def lacks_amber():
        return "no amber guard answers" in client.status().get("trouble", "")

    eventually(lacks_amber, "the loss to show")
    with promised():
        eventually(lambda: not lacks_amber(), "another way in", 5)


def test_guards_of_one_colour_cannot_hold_back_a_clients_first_visits_through_the_other(lab):
    network = lab.network(relays=24, authorities=1)
    source, site = "127.203.7.8", lab.site(PAGE)
    host = lab.host_many(network, {f"s{n}": {80: site} for n in range(24)})
    client = lab.client(network, "--source", source)
    pins = pins_of(client, network.relays())

    def is_behind_blue(address):
        before = bytes_sent(source)
        client.ask("fetch", address)
        sent = {port: count - before.get(port, 0) for port, count in bytes_sent(source).items()}
        return sent[pins[3].port] > 2 * sent[pins[0].port]

    address = next(filter(is_behind_blue, (host.address_of(f"s{n}") for n in range(24))))
    client.stop()
    network.pause(*network.authorities())
    lab.callback(network.resume, *network.authorities())
    network.kill(*pins[:3])
    client.start()
    eventually(lambda: "no amber guard answers" in client.status().get("trouble", ""))
    assert "revision" in client.ask("fetch", address)


def test_a_clients_guard_does_not_see_the_other_colours_fail(lab):
    network = lab.network(relays=24, authorities=1)
    source = "127.203.7.7"
    client = lab.client(network, "--source", source)
    pins = pins_of(client, network.relays())
    silence_the_roster(lab, network, client)
    time.sleep(2)
    before = bytes_sent(source)[pins[3].port]
    network.kill(*pins[:3])
    eventually(lambda: "no amber guard answers" in client.status().get("trouble", ""))
    time.sleep(2)
    assert bytes_sent(source)[pins[3].port] == before
