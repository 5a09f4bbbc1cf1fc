"""--bandwidth, in each way of hosting. A slow machine can only make these transfers longer."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Thread

import pytest
from guard.test_without_pins import bytes_sent
from harness import SocksError, eventually, read_all, read_exactly, run
from harness.apps import python_check
from harness.drops import start
from harness.replicas import serving

CAP = "--bandwidth=200kB/s"
FILE = os.urandom(800_000)
BUSY = 6


@contextmanager
def at_the_cap():
    """Of FILE's 4 s, half a second is saved up or goes in the last turns."""
    began = time.monotonic()
    yield
    assert time.monotonic() - began > 3


def test_all_of_a_hosts_loops_share_its_cap(lab, network, client):
    part = FILE[: len(FILE) // 8]
    host = lab.host(network, {80: lab.site({"/": part})}, CAP, "--shared", "--loops=3")
    address = host.address
    eventually(lambda: serving(host) == 3, "each loop to serve")

    def fetch(user):
        patiently = ["--retry", "20", "--retry-all-errors"]
        return client.get(address, "/", "--proxy-user", f"{user}:x", *patiently)

    with at_the_cap(), ThreadPoolExecutor(8) as pool:
        assert list(pool.map(fetch, range(8))) == [part] * 8


def test_share_keeps_to_its_cap(lab, network, client):
    folder = lab.folder("files")
    (folder / "file").write_bytes(FILE)
    _, address = start(lab, network, folder, "share", "file", CAP)
    with at_the_cap():
        assert client.get(address, "/file") == FILE


def test_receive_keeps_to_its_cap(lab, network, client):
    inbox, file = lab.folder("inbox"), lab.folder("source") / "file"
    file.write_bytes(FILE)
    _, address = start(lab, network, inbox, "receive", inbox, CAP)
    with at_the_cap():
        client.get(address, "/", "--upload-file", file)
    assert (inbox / "file").read_bytes() == FILE


def test_the_library_keeps_to_its_cap(lab, network):
    python_check(lab.folder("app"), network.file, "capped")


def test_a_host_at_its_cap_is_busy_and_goes_on_with_those_it_has(lab, network, client):
    def endless(stream):
        with suppress(OSError):
            while True:
                stream.sendall(FILE)

    host = lab.host(network, {80: lab.backend(endless)}, "--bandwidth=50kB/s")
    address, streams = host.address, []
    with pytest.raises(SocksError) as refusal:
        for user in range(100):
            streams.append(lab.enter_context(client.connect(address, user=str(user))))
    assert refusal.value.code == BUSY
    assert streams and all(read_exactly(stream, 6000) == FILE[:6000] for stream in streams)

    def serves_again():
        with suppress(SocksError), client.connect(address, user="later") as stream:
            return read_exactly(stream, 10) == FILE[:10]

    for stream in streams:
        stream.close()
    eventually(serves_again)


def test_many_services_admit_no_more_transfers_than_the_cap_carries(lab, network, client):
    def endless(stream):
        with suppress(OSError):
            while True:
                stream.sendall(FILE)

    def drain(stream):
        with suppress(OSError):
            while stream.recv(1 << 16):
                pass

    backend = lab.backend(endless)
    services = {f"s{number}": {80: backend} for number in range(16)}
    host = lab.host_many(network, services, "--bandwidth=50kB/s")
    with pytest.raises(SocksError) as refusal:
        for address in [host.address_of(name) for name in services]:
            stream = lab.enter_context(client.connect(address))
            # Each is under way before the next, however slow the machine is.
            read_exactly(stream, 1)
            Thread(target=drain, args=[stream], daemon=True).start()
    host.kill()
    assert refusal.value.code == BUSY


def test_a_cap_that_leaves_no_room_for_refusals_is_refused(lab, network):
    flags = ["--network", network.file, "--state", lab.folder("host"), "--empty"]
    assert "at least 50kB/s" in run("serve", *flags, "--bandwidth=49kB/s", status=2).stderr


def test_visitors_short_messages_make_no_host_pass_its_cap(lab, network):
    source = "127.204.{}.{}".format(*divmod(lab.port(), 256))
    host = lab.host(network, {80: lab.backend(read_all)}, "--bandwidth=50kB/s", "--source", source)
    client = lab.client(network)
    talkers = [lab.enter_context(client.connect(host.address, user=str(n))) for n in range(10)]
    before, began = sum(bytes_sent(source).values()), time.monotonic()
    for _ in range(160):
        for stream in talkers:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stream.sendall(bytes(40))
        time.sleep(0.05)
    rate = (sum(bytes_sent(source).values()) - before) / (time.monotonic() - began)
    host.kill()
    assert rate < 75_000


def test_slow_transfers_do_not_keep_their_services_other_ports_busy(lab, network):
    def endless(stream):
        while True:
            stream.sendall(bytes(1 << 16))

    ports = {80: lab.backend(endless), 81: lab.site({"/": b"hello"})}
    host, client = lab.host(network, ports, "--bandwidth=200kB/s"), lab.client(network)

    def is_served(port, user):
        try:
            return lab.enter_context(client.connect(host.address, port, user))
        except SocksError:
            return False

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(lambda number: is_served(80, f"reader{number}"), range(24)))
        visits = list(pool.map(lambda number: is_served(81, f"newcomer{number}"), range(6)))
    host.kill()
    assert all(visits)
