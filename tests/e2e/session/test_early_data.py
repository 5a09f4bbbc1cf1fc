"""Requests that an application gives before its connection is confirmed."""

import itertools
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from harness import Lab, eventually, read_all
from harness.program import PATIENCE
from harness.rogues import Rogues
from harness.socks import read_exactly

users = (f"user{number}".encode() for number in itertools.count())
# As the host's middle relay passes it back, and as the rendezvous point passes it on.
JOIN_REPLY = {"deed": "drop", "link": 2, "outward": False, "cell": 0, "length": 54}
# The greeting takes two cells, and the first is full.
GREETING = {"deed": "drop", "link": 2, "outward": False, "cell": 0, "length": 0x8000 + 942}


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("early")) as lab:
        rogues = Rogues(lab)
        heard = []

        def mirror(stream):
            heard.append(read_all(stream))
            stream.sendall(heard[-1])

        backend = lab.backend(mirror)
        ports = {7: backend, 80: lab.site({"/": b"hello"})}
        host = lab.host(rogues.network, ports, "--early-data")
        assert host.address
        client = lab.client(rogues.network)
        yield SimpleNamespace(rogues=rogues, host=host, client=client, backend=backend, heard=heard)


def ask(world, request, port=7, user=None):
    """The reply's code and the answer, for a request sent with the SOCKS request."""
    user, name = user or next(users), world.host.address.encode()
    login = b"\x05\x01\x02\x01" + bytes([len(user)]) + user + b"\x01x"
    connect = b"\x05\x01\x00\x03" + bytes([len(name)]) + name + port.to_bytes(2, "big")
    with socket.create_connection(("127.0.0.1", world.client.socks_port), PATIENCE) as stream:
        stream.sendall(login + connect + request)
        code = read_exactly(stream, 14)[5]
        stream.shutdown(socket.SHUT_WR)
        return code, read_all(stream)


def sent_early(world):
    return world.client.ask("status")["since_start"]["early_requests"]


def assert_arrives_once(world, request, visit=ask):
    before = len(world.backend.connections)
    assert visit(world, request) == (0, request)
    assert len(world.backend.connections) == before + 1
    assert world.heard.count(request) == 1


def goes_early(world, size=100):
    """One that may go early does so only if its rendezvous circuit wins a race with its point."""
    before = sent_early(world)
    for _ in range(8):
        assert_arrives_once(world, os.urandom(size))
    return sent_early(world) > before


@pytest.mark.parametrize("size", [16, 880, 881, 20_000])
def test_a_request_arrives_once_and_goes_early_if_it_fits(world, size):
    eventually(lambda: goes_early(world, min(size, 880)))
    assert size <= 880 or not goes_early(world, size)


def test_a_service_takes_early_data_only_while_it_asks_for_it(world, lab):
    host = lab.host_many(world.rogues.network, {"default": {7: world.backend}})
    other = SimpleNamespace(**vars(world) | {"host": host})
    config = host.state.parent / "host.toml"
    plain = config.read_text()

    assert not goes_early(other)
    for text, early in ((plain + "early-data = true\n", True), (plain, False)):
        config.write_text(text)
        host.signal(signal.SIGHUP)
        eventually(lambda: goes_early(other) == early)


def test_a_closed_port_is_still_refused(world):
    assert ask(world, b"anyone?", port=9) == (5, b"")


@pytest.mark.parametrize("lost", [JOIN_REPLY, GREETING], ids=["join-reply", "greeting"])
def test_a_lost_cell_neither_loses_nor_repeats_an_early_request(world, lost):
    for _ in range(3):
        world.rogues.order("tamper", lost)
        assert_arrives_once(world, os.urandom(100))
        assert not world.rogues.pending("tamper")


def test_a_session_is_resumed_though_its_host_never_heard_of_the_join(world):
    def patient(world, request):
        with world.client.connect(world.host.address, 7, next(users).decode()) as stream:
            stream.sendall(request)
            stream.shutdown(socket.SHUT_WR)
            return 0, read_all(stream)

    world.rogues.order("tamper", JOIN_REPLY)
    assert_arrives_once(world, os.urandom(100), patient)
    assert not world.rogues.pending("tamper")


def test_a_request_that_may_have_arrived_is_not_sent_to_a_restarted_host(world, lab):
    network = world.rogues.network
    host, client = lab.host(network, {7: world.backend}), lab.client(network)
    own = SimpleNamespace(host=host, client=client)
    assert ask(own, b"first", user=b"same") == (0, b"first")
    eventually(lambda: client.status()["streams"] == 0)
    host.pause()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, own, b"at most once", user=b"same")
        eventually(lambda: client.status()["streams"] or answer.done(), "the request to leave")
        # So the client finds the new host, and not a service that is offline.
        client.pause()
        host.kill()
        host.start()
        assert host.address
        client.resume()
        assert answer.result()[0] != 0
    assert b"at most once" not in world.heard


def test_the_http_proxy_sends_a_get_early_but_not_a_post(world):
    def fetch(*options):
        login = ["--proxy-user", f"{next(users).decode()}:x"]
        return world.client.curl(f"http://{world.host.address}/", *login, *options, http=True)

    def a_get_goes_early():
        before = sent_early(world)
        assert [fetch().stdout for _ in range(8)] == [b"hello"] * 8
        return sent_early(world) > before

    eventually(a_get_goes_early)
    after = sent_early(world)
    assert [fetch("--fail", "--data", "").returncode for _ in range(4)] == [0] * 4
    assert sent_early(world) == after
