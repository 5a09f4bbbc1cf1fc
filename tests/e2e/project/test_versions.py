"""What nodes and commands do when they meet another version of the protocol."""

import os
import socket
import threading
from contextlib import suppress

from harness import Backend, echo, eventually, read_exactly, run
from harness.next_release import NextRelease

GREETING, REPLY, TAG = 1345, 1200, 16
# Where the highest version stands in each, under the handshake's encryption.
OFFERED_AT, ANSWERED_AT = GREETING - TAG - 96 + 1, REPLY - TAG - 48 + 1


def assert_newcomers_say(lab, network, said):
    client = lab.client(network, wait=False)
    eventually(lambda: said in client.log.read_text())
    assert said in str(client.status())
    relay = lab.daemon("relay", "--network", network.file, "--listen", f"127.0.0.1:{lab.port()}")
    eventually(lambda: said in str(relay.status()))


def test_a_node_says_that_its_network_hangs_up(lab):
    network = lab.network()
    authorities = network.authorities()
    network.kill(*authorities)
    for authority in authorities:
        lab.callback(Backend(lambda stream: stream.recv(4096), authority.port).stop)
    assert_newcomers_say(lab, network, "may cut the connection, or they may be full")


def test_both_ends_of_a_link_with_no_common_version_say_which_to_upgrade(lab):
    network = lab.network(**NextRelease(lab, only=True).for_run())
    said = "speaks version 5 of the protocol and this node speaks version 4: upgrade this node"
    assert_newcomers_say(lab, network, said)
    said = "a caller speaks version 4 of the protocol and this node speaks version 5: upgrade it"
    assert any(said in node.log.read_text() for node in network.authorities())


def test_a_caller_of_release_030_is_told_the_version_and_logged(lab):
    authority = lab.network().authorities()[0]
    for named, size in ((0, 1250), (1, 1330)):
        with socket.create_connection(("127.0.0.1", authority.port), 30) as stream:
            stream.sendall(bytes([3, named]) + os.urandom(size - 2))
            assert stream.makefile("rb").read() == b"\4"
    said = "a caller speaks version 3 of the protocol and this node speaks version 4: upgrade it"
    eventually(lambda: said in authority.log.read_text())


class Downgrader:
    """An upstream proxy that, while `lowering` says where, turns a highest version 5 into 4."""

    def __init__(self, lab):
        self.lowering = None
        self.attempts = 0
        self.flags = ["--upstream-proxy", f"http://{lab.backend(self.serve).target}"]

    def serve(self, near):
        request = b""
        while not request.endswith(b"\r\n\r\n"):
            request += read_exactly(near, 1)
        port = int(request.split()[1].rpartition(b":")[2])
        with socket.create_connection(("127.0.0.1", port)) as far:
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            lowering = self.lowering
            self.attempts += 1
            for source, sink, size, at in (
                (near, far, GREETING, OFFERED_AT),
                (far, near, REPLY, ANSWERED_AT),
            ):
                message = bytearray(read_exactly(source, size))
                message[at] ^= lowering == at
                sink.sendall(message)
            threading.Thread(target=self.copy, args=[far, near], daemon=True).start()
            self.copy(near, far)

    @staticmethod
    def copy(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)


def test_nobody_on_the_wire_can_force_a_lower_version(lab):
    relays, origin = NextRelease(lab), NextRelease(lab)
    network = lab.network(**relays.for_run())
    proxy = Downgrader(lab)
    proxy.lowering = OFFERED_AT
    client = lab.client(network, *proxy.flags, wait=False, **origin.for_daemon())
    eventually(lambda: proxy.attempts >= 3, "changed offers")
    proxy.lowering, proxy.attempts = ANSWERED_AT, 0
    eventually(lambda: proxy.attempts >= 3, "changed answers")
    assert not origin.recorded("link")

    # Nor have the failures made it fall back.
    proxy.lowering = None
    client.wait_until_ready()
    assert set(origin.recorded("link")) == set(relays.recorded("link")) == {("new",)}
    lab.client(network, *proxy.flags)
    assert ("old",) in relays.recorded("link")


def test_connect_works_with_a_client_of_another_release(lab, network, client):
    target = lab.host(network, {7: lab.backend(echo)}).address + ":7"
    later = NextRelease(lab)
    later_client = lab.client(network, **later.for_daemon())
    text = os.urandom(100_000).hex()

    def connect(to, **options):
        return run("connect", "--state", to.state, target, input=text, **options)

    assert connect(client, **later.for_run()).stdout == text
    assert connect(later_client).stdout == text
    assert ("DoorRequest",) not in later.recorded("moved")
    assert connect(later_client, **later.for_run()).stdout == text
    assert ("DoorRequest",) in later.recorded("moved")

    refused = connect(client, status=1, **NextRelease(lab, only=True).for_run())
    assert "the client speaks version" in refused.stderr and "upgrade it" in refused.stderr
