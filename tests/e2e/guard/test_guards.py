"""A node keeps its guards: across restarts, and after one has been away."""

from harness import eventually

SOURCE = "127.203.0.9"


def test_guards_outlive_a_restart_and_their_own_absence(lab):
    network = lab.network(relays=24)
    host = lab.host(network, {80: lab.site({"/": b"hello"})})
    client = lab.client(network, "--source", SOURCE)
    guards = network.neighbours(SOURCE)
    assert len(guards) == 2

    client.kill()
    client.start()
    client.wait_until_ready()
    assert network.neighbours(SOURCE) == guards

    away = [network.node(name) for name in guards]
    network.kill(*away)
    assert client.get(host.address) == b"hello"
    assert network.neighbours(SOURCE) and not network.neighbours(SOURCE) & guards

    network.start(*away)
    eventually(lambda: guards <= network.neighbours(SOURCE), "the client to go back to its guards")


def test_a_host_with_a_pinned_third_hop_can_be_visited(lab, network, client):
    page = bytes(range(256)) * 4096
    host = lab.host(network, {80: lab.site({"/": page})}, "--pin-third-hop")
    assert client.get(host.address) == page


def test_a_host_notices_the_silence_of_a_standby_that_still_carries_its_points(lab):
    network = lab.network(relays=24)
    source = "127.203.0.10"
    host = lab.host(network, {80: lab.site({"/": b"hello"})}, "--source", source)
    address = host.address
    first = network.neighbours(source)
    away = [network.node(name) for name in first]
    network.kill(*away)
    client = lab.client(network)
    assert client.get(address) == b"hello"
    standbys = network.neighbours(source)

    network.start(*away)
    eventually(lambda: first <= network.neighbours(source), "the host to go back to its guards")
    eventually(lambda: all(node.status()["listed"] for node in away), "their listing")
    network.pause(*(network.node(name) for name in standbys))
    eventually(lambda: "error" not in client.ask("check", address), "a new visit to succeed")


def test_a_host_that_states_its_capacity_uses_as_many_guards_as_that_takes(lab, network, client):
    source = "127.203.0.11"
    # Each relay weighs 2.5 MB/s. Any host has three links: one of them is to its second guard.
    flags = ["--capacity", "6MB/s", "--source", source]
    host = lab.host(network, {80: lab.site({"/": b"hello"})}, *flags)

    def guards_after_a_visit():
        client.ask("check", host.address)
        return len(network.neighbours(source))

    assert client.get(host.address) == b"hello"
    eventually(lambda: guards_after_a_visit() > 3, "more guards than any host has")
