"""`lanternhouse testnet`, and founding a network by hand."""

import os
import shutil
import socket
import subprocess
from functools import partial
from selectors import EVENT_READ, PollSelector
from types import SimpleNamespace

from harness import BINARY, PATIENCE, Backend, Network, eventually, run


def healthy(node):
    return node.status().get("healthy")


def test_up_returns_a_healthy_network_of_separate_processes(network):
    nodes = network.nodes()
    assert [len(network.relays()), len(network.authorities())] == [24, 4]
    for field in ("name", "id", "pid", "listen", "state", "log"):
        assert len({getattr(node, field) for node in nodes}) == 28
    for node in nodes:
        assert node.up and node.status()["role"] == node.role
        assert node.state not in node.log.parents
        for private in (node.state, node.state / "control.sock", *(node.state / "keys").iterdir()):
            assert private.stat().st_mode & 0o077 == 0, private
    assert "already up" in run("testnet", "up", network.folder, status=1).stderr


def test_nodes_come_back_as_themselves_and_more_can_join(lab):
    network = lab.network()
    intact, emptied, wiped = network.relays()[:3]
    authority = network.authorities()[0]
    stopped = (intact, emptied, wiped, authority)
    network.kill(*stopped)
    assert network.node(intact.name).pid is None
    emptied.empty_state()
    shutil.rmtree(wiped.state)
    shutil.rmtree(authority.state)

    network.start(*stopped)
    for node in (*stopped, *network.add(2)):
        eventually(lambda: healthy(node), f"{node.name} to be healthy")
        assert node.status()["id"] == node.id
    eventually(lambda: authority.status()["relays_up"] == 18, "every relay to be listed")
    unknown = run("testnet", "start", network.folder, "relay99", status=2)
    assert "no node 'relay99'" in unknown.stderr


def test_down_stops_paused_nodes_and_up_restarts_them(lab):
    network = Network(lab.folder("deep") / ("long" * 40))
    size = ["--relays", 12, "--authorities", 1]
    run("testnet", "up", network.folder, *size)
    lab.callback(network.close)
    before = network.nodes()
    network.pause(before[3])
    network.down()
    assert not any(node.up or (node.state / "control.sock").exists() for node in network.nodes())

    assert "other options" in run("testnet", "up", network.folder, status=2).stderr
    run("testnet", "up", network.folder, *size)
    assert [(node.id, True) for node in before] == [(node.id, node.up) for node in network.nodes()]


def test_up_names_a_taken_port_and_leaves_nothing(lab):
    folder = lab.folder("network")
    base = lab.port(28)
    with socket.create_server(("127.0.0.1", base + 9)):
        result = run("testnet", "up", folder, "--base-port", base, status=1)
    assert str(base + 9) in result.stderr
    assert os.listdir(folder) == []


def test_an_interrupted_up_stops_its_nodes(lab):
    """Nothing listens at the advertised ports, so this network can never become usable."""
    network = Network(lab.folder("network"))
    ports = ["--base-port", str(lab.port(56)), "--advertise-offset", "28"]
    with subprocess.Popen([BINARY, "testnet", "up", network.folder, *ports]) as up:
        try:
            eventually(lambda: (network.folder / "nodes/relay24/control.sock").exists())
            nodes = network.nodes()
        finally:
            up.terminate()
        assert up.wait(PATIENCE) == 1
    for node in nodes:
        with socket.socket() as probe:
            assert probe.connect_ex(("127.0.0.1", node.port)) != 0
    assert os.listdir(network.folder) == ["logs"]


def test_a_proxy_can_stand_in_front_of_every_node(lab):
    count = 13
    base = lab.port(2 * count)

    def forward(port, front):
        with socket.create_connection(("127.0.0.1", port)) as back, PollSelector() as selector:
            other = {front: back, back: front}
            for stream in other:
                selector.register(stream, EVENT_READ)
            while data := (source := selector.select()[0][0].fileobj).recv(1 << 16):
                other[source].sendall(data)

    proxies = [Backend(partial(forward, port), port + count) for port in range(base, base + count)]
    for proxy in proxies:
        lab.callback(proxy.stop)
    network = Network(lab.folder("network"))
    ports = ["--base-port", base, "--advertise-offset", count]
    run("testnet", "up", network.folder, "--relays", 12, "--authorities", 1, *ports)
    lab.callback(network.close)

    host = lab.host(network, {80: lab.site({"/": b"proxied"})})
    assert lab.client(network).get(host.address) == b"proxied"
    assert [node.port for node in network.nodes()] == list(range(base, base + count))
    assert all(proxy.connections for proxy in proxies)


def test_founding_a_network_by_hand(lab):
    folder = lab.folder("founders")
    network = SimpleNamespace(file=folder / "network.toml")
    states = [lab.folder("authority") / "state" for _ in range(4)]
    for state in states:
        init = ["authority", "init", "--state", state, "--advertise", f"localhost:{lab.port()}"]
        card = run(*init).stdout
        assert run(*init).stdout == card
        (state.parent / "card").write_text(card)
    cards = [state.parent / "card" for state in states]
    created = run("network", "create", *cards)
    assert "needs 3 of 4, survives 1" in created.stderr and "fingerprint" in created.stderr
    assert run("network", "create", *reversed(cards)).stdout == created.stdout
    network.file.write_text(created.stdout)

    for state in states:
        lab.daemon("authority", "--network", network.file, folder=state.parent)
    for _ in range(12):
        lab.daemon("relay", "--network", network.file, "--listen", f"127.0.0.1:{lab.port()}")
    host = lab.host(network, {80: lab.site({"/": b"founded"})})
    assert lab.client(network).get(host.address) == b"founded"
