"""Pins change on the roster's signed word, and on nothing else."""

import json
import socket

from harness import eventually, run
from harness.backends import echo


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
        assert (client.state / "guards").read_bytes() == stored
        seen.append([file.read_bytes() for file in client.state.glob("guards-*")])
    assert len(seen[0]) == 1 and seen.count(seen[0]) == 4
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
