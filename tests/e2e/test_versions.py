"""What a node says when it meets another version of the protocol."""

import socket

import pytest
from harness import PATIENCE, Backend, eventually, read_all


def test_a_relay_answers_an_older_caller_with_its_own_version_and_logs_it(lab):
    relay = lab.network().relays()[0]
    with socket.create_connection(("127.0.0.1", relay.port), PATIENCE) as stream:
        stream.sendall(b"\x01\x00")
        assert read_all(stream) == b"\x03"
    said = "a caller speaks version 1 of the protocol and this node speaks 3: upgrade it"
    eventually(lambda: said in relay.log.read_text())


@pytest.mark.parametrize(
    "reply, said",
    [
        (b"", "may cut the connection, or they may be full, or still run release 0.1.0"),
        (b"\x04", "speaks version 4 of the protocol and this node speaks 3: upgrade this node"),
    ],
    ids=["silent", "newer"],
)
def test_a_client_says_that_its_network_speaks_another_version(lab, reply, said):
    def answer(stream):
        stream.recv(4096)
        stream.sendall(reply)

    network = lab.network()
    authorities = network.authorities()
    network.kill(*authorities)
    for authority in authorities:
        lab.callback(Backend(answer, authority.port).stop)
    client = lab.client(network, wait=False)
    eventually(lambda: said in client.log.read_text())
    assert said in str(client.status())
    relay = lab.daemon("relay", "--network", network.file, "--listen", f"127.0.0.1:{lab.port()}")
    eventually(lambda: said in str(relay.status()))
