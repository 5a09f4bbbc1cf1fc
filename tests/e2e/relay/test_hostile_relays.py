"""Real clients and hosts against relays that lie about descriptors and tamper with cells."""

import hashlib
import itertools
import os
import queue
import socket
import threading
from types import SimpleNamespace

import pytest
from harness import PATIENCE, Lab, SocksError, eventually, read_all, read_exactly
from harness.arcs import REVISIONS_IN_COUNT
from harness.rogues import Rogues
from proxy.test_proxy import assert_fails

PERIOD = 4 * 3600
CONTENT = os.urandom(200_000)
DOWNLOAD, UPLOAD = 80, 81
users = (f"user{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("hostile")) as lab:
        rogues = Rogues(lab, "--period", f"{PERIOD}s")
        uploads = []

        def take(stream):
            uploads.append(read_all(stream))
            stream.sendall(hashlib.sha256(uploads[-1]).digest())

        give = lab.backend(lambda stream: stream.sendall(CONTENT))
        host = lab.host(rogues.network, {DOWNLOAD: give, UPLOAD: lab.backend(take)})
        assert host.address
        client = lab.client(rogues.network)
        yield SimpleNamespace(lab=lab, rogues=rogues, host=host, client=client, uploads=uploads)


@pytest.fixture(autouse=True)
def no_orders_left(world):
    world.rogues.events()
    yield
    for name in ("lie", "tamper", "careless"):
        world.rogues.withdraw(name)


def transfer(world, port):
    """A fresh visit. Whether all came through; if not it was reset, and no byte was wrong."""
    expected = CONTENT if port == DOWNLOAD else hashlib.sha256(CONTENT).digest()
    received = b""
    try:
        with world.client.connect(world.host.address, port, next(users)) as stream:
            if port == UPLOAD:
                stream.sendall(CONTENT)
                stream.shutdown(socket.SHUT_WR)
            while more := stream.recv(1 << 16):
                received += more
    except (ConnectionResetError, BrokenPipeError):
        assert expected.startswith(received)
        return False
    finally:
        assert all(upload == CONTENT for upload in world.uploads)
        world.uploads.clear()
    assert received == expected
    return True


def last_revision(world):
    """A forgery is 1,000 counts above it."""
    return world.host.status()["services"][0]["revision"]


def lie(world, kind, honest=(), byte=0):
    key = world.host.state / "keys" / "default.key"
    pids = [world.rogues.network.node(relay).pid for relay in honest]
    world.rogues.order(
        "lie",
        {"lie": kind, "byte": byte, "honest": pids, "key": str(key), "period_seconds": PERIOD},
    )


# The version, blinded key, period, signer, certificate, revision, length, body and signature.
CHANGED = [("changed-byte", at) for at in (0, 5, 40, 50, 100, 144, 145, 400, 831)]
FORGED = ["other-service", "other-period", "unblinded-key", "unblinded-signature"]


@pytest.mark.parametrize("kind, byte", CHANGED + [(kind, 0) for kind in FORGED])
def test_a_forged_descriptor_is_refused_and_an_honest_one_wins(world, kind, byte):
    address = world.host.address
    seats = world.client.ask("fetch", address)["directories"]

    lie(world, kind, byte=byte)
    with pytest.raises(SocksError) as refusal:
        world.client.connect(address, DOWNLOAD, next(users))
    assert refusal.value.code == 0x01
    assert any(event.get("lied") == kind for event in world.rogues.events())

    lie(world, kind, seats[:1], byte)
    assert transfer(world, DOWNLOAD)

    lie(world, kind, seats[2:], byte)
    fetched = world.client.ask("fetch", address)["revision"]
    assert fetched < last_revision(world) + 500 * REVISIONS_IN_COUNT


@pytest.mark.parametrize("kind", ["changed-byte", *FORGED])
def test_a_fetch_among_liars_says_bad_descriptor(world, kind):
    client = world.lab.client(world.rogues.network)
    lie(world, kind, byte=400)
    assert client.ask("fetch", world.host.address)["error"] == "bad_descriptor"
    client.stop()


def test_a_forgery_with_no_flaw_is_accepted(world):
    """So the others are refused for the one flaw that each has."""
    client = world.lab.client(world.rogues.network)
    lie(world, "none")
    forged = client.ask("fetch", world.host.address)["revision"]
    assert forged > last_revision(world) + 500 * REVISIONS_IN_COUNT
    with client.connect(world.host.address, DOWNLOAD) as stream:
        assert read_all(stream) == CONTENT
    client.stop()


DEEDS = "flip mark mark-sealed shrink grow drop repeat replay reorder inject".split()
OUT, IN = True, False
# Each link on which a relay sends the data. The rendezvous point sends on the first that goes in.
SENDERS = {
    DOWNLOAD: [(1, OUT), (2, OUT), (3, OUT), (2, IN), (1, IN), (0, IN)],
    UPLOAD: [(1, OUT), (2, OUT), (3, IN), (2, IN), (1, IN), (0, IN)],
}


def sightings(world):
    return [(e["link"], e["outward"]) for e in world.rogues.events() if "saw" in e]


def tamper(world, deed, link, outward, cell, always=False):
    where = {"link": link, "outward": outward, "cell": cell}
    world.rogues.order("tamper", {"deed": deed, "always": always, **where})


@pytest.mark.parametrize("deed", DEEDS)
@pytest.mark.parametrize("port", SENDERS, ids=["download", "upload"])
def test_tampering_with_data_changes_no_byte_and_no_mark_passes(world, port, deed):
    whole = 0
    for link, outward in SENDERS[port]:
        tamper(world, deed, link, outward, cell=40)
        whole += transfer(world, port)
        assert not world.rogues.pending("tamper")
        # Only the next relay may see what was done. It must refuse a cell that goes out; one that
        # comes in it seals, and then only the origin can tell.
        assert sightings(world) in ([[(link, OUT)]] if outward else [[], [(link, IN)]])
    assert whole, "no session moved to a new circuit"


@pytest.mark.parametrize("deed", DEEDS)
def test_tampering_with_handshakes_and_introductions(world, deed):
    def visit_meets_it():
        try:
            transfer(world, DOWNLOAD)
        except SocksError:
            pass
        return not world.rogues.pending("tamper")

    for link, outward in [(1, OUT), (2, OUT), (3, OUT), (3, IN), (2, IN), (1, IN), (0, IN)]:
        tamper(world, deed, link, outward, cell=0)
        eventually(visit_meets_it)
    assert transfer(world, DOWNLOAD)


def test_a_mark_is_noticed_when_relays_do_not_check_their_padding(world):
    world.rogues.order("careless")
    tamper(world, "grow", 1, OUT, cell=40)
    transfer(world, DOWNLOAD)
    assert {(2, OUT), (3, OUT)} <= set(sightings(world))


@pytest.mark.parametrize("port", [DOWNLOAD, UPLOAD])
def test_tampering_late_on_every_new_circuit_changes_no_byte(world, port):
    tamper(world, "drop", 2, OUT, cell=60, always=True)
    assert transfer(world, port)
    assert len(sightings(world)) > 1


def test_tampering_on_every_new_circuit_ends_in_a_reset(world):
    """After a good start no payload gets through. If a few did, the session would crawl on."""
    ordered, started, endings = threading.Event(), threading.Event(), queue.Queue()
    start, rest = CONTENT[:10_000], CONTENT[10_000:]

    def give(stream):
        stream.sendall(start)
        ordered.wait()
        stream.sendall(rest)

    def take(stream):
        assert read_exactly(stream, len(start)) == start
        started.set()
        endings.put(ending(stream))

    def ending(stream):
        try:
            return stream.recv(1)
        except ConnectionResetError:
            return "reset"

    backends = {DOWNLOAD: world.lab.backend(give), UPLOAD: world.lab.backend(take)}
    host = world.lab.host(world.rogues.network, backends)
    download, upload = (world.client.connect(host.address, port, next(users)) for port in SENDERS)
    upload.sendall(start)
    assert read_exactly(download, len(start)) == start and started.wait(PATIENCE)
    tamper(world, "drop", 2, OUT, cell=1, always=True)
    ordered.set()
    upload.sendall(rest)
    upload.shutdown(socket.SHUT_WR)
    with download, upload:
        assert [ending(download), ending(upload), endings.get(timeout=PATIENCE)] == 3 * ["reset"]
    world.rogues.withdraw("tamper")
    eventually(lambda: "error" not in world.client.ask("check", world.host.address))


def test_bad_descriptor_is_told_in_every_way(world):
    client = world.lab.client(world.rogues.network)
    lie(world, "changed-byte", byte=400)
    assert_fails(client, world.host.address, DOWNLOAD, "bad_descriptor")
    client.stop()


def test_rendezvous_failed_is_told_in_every_way(world):
    """Only this host extends circuits past their fourth link, so it alone can finish none."""
    host = world.lab.host(world.rogues.network, {80: world.lab.site({})}, "--pin-third-hop")
    assert host.address
    tamper(world, "flip", 3, OUT, cell=0, always=True)
    assert_fails(world.client, host.address, 80, "rendezvous_failed")
    host.stop()
