"""A node that the network has left behind says so, and blames nothing else."""

import json

from harness import eventually, run
from harness.next_release import NEXT, NextRelease
from authority.test_recovery import PAGE, seen_by, trouble, wait_until_well


def assert_it_says_upgrade(client, address):
    eventually(lambda: "upgrade" in trouble(client), "its status to say so")
    page = client.curl(f"http://{address}/", http=True).stdout.decode()
    stream = run("connect", "--state", client.state, f"{address}:80", status=1, input="").stderr
    answers = [client.ask(command, address) for command in ("check", "fetch")]
    assert [answer["error"] for answer in answers] == ["upgrade"] * 2
    for text in (trouble(client), page, stream, *map(json.dumps, answers)):
        assert "upgrade" in text and "connection" not in text


def upgrade(network, later, *nodes):
    network.stop(*nodes)
    network.start(*nodes, **later.for_run())
    wait_until_well(*nodes)


def test_a_requirement_waits_for_the_relays_and_then_leaves_old_nodes_behind(lab):
    network, later = lab.network(relays=12), NextRelease(lab)
    *voters, old = network.authorities()
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    address = host.address
    upgrade(network, later, *voters)
    for voter in voters:
        words = ["authority", "vote", "--state", voter.state, "set", "require.next", "soon"]
        run(*words, executable=NEXT)

    relays = network.relays()
    upgrade(network, later, *relays[:6])
    shares = {"base": 1, "fixes1": 1, "steady": 1, "fixes2": 1, "31": 0.5}
    eventually(lambda: seen_by(old)["capabilities"] == shares, "half the weight")
    assert "90% is needed" in seen_by(voters[0])["held"][0]["why"]
    assert "require.31" not in seen_by(old)["parameters"]

    upgrade(network, later, *relays[6:])
    assert_it_says_upgrade(client, address)
    relay = lab.daemon("relay", "--network", network.file, "--listen", f"127.0.0.1:{lab.port()}")
    eventually(lambda: all("upgrade" in trouble(each) for each in (old, host, relay)))
    row = eventually(lambda: [it for it in seen_by(old)["relays"] if it["weight"] == 0])[0]
    assert (row["id"], row["up"]) == (relay.status()["id"], True)
    visitor = lab.client(network, **later.for_daemon())
    eventually(lambda: visitor.curl(f"http://{address}/").stdout == b"hello", "the old host")

    # The old authority still signs.
    network.stop(voters[0])
    height = old.status()["height"]
    eventually(lambda: old.status()["height"] > height + 1, "more entries")


def test_old_and_new_clients_say_upgrade_when_no_relay_speaks_their_version(lab):
    network = lab.network(relays=12)
    address = run("service", "key", "--state", lab.folder("keys"), "tips").stdout.strip()
    running = lab.client(network)
    upgrade(network, NextRelease(lab, only=True), *network.nodes())
    for client in (running, lab.client(network, wait=False)):
        assert_it_says_upgrade(client, address)


def test_a_header_that_cannot_be_read_says_upgrade_through_relays_that_cannot_read_it(lab):
    network, later = lab.network(relays=12), NextRelease(lab, probe="unreadable")
    *voters, old = network.authorities()
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    address = host.address
    upgrade(network, later, *voters)
    for voter in voters:
        words = ["authority", "vote", "--state", voter.state, "set", "start.next", "soon"]
        run(*words, executable=NEXT)
    for node in (old, *network.relays(), client, host):
        eventually(lambda: "cannot read" in trouble(node), str(node.state), 120)
    assert_it_says_upgrade(client, address)
    client.stop()
    client.start()
    for each in (client, lab.client(network, wait=False)):
        assert_it_says_upgrade(each, address)
