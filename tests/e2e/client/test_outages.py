"""A host that is gone, cut off or behind a thin line: visitors are told the truth, and soon."""

import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
from harness import SocksError, echo, read_exactly
from harness.home_line import HomeLine

TIMEOUT, OFFLINE, REFUSED, BUSY = 0x03, 0x04, 0x05, 0x06


def echoes(stream):
    stream.sendall(b"p")
    return read_exactly(stream, 1) == b"p"


def visit(client, address, user=None):
    try:
        with client.connect(address, 80, user) as stream:
            return "served" if echoes(stream) else "wrong"
    except SocksError as error:
        return error.code


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_visitor_who_returns_to_a_lost_host_gets_an_error(lab, network, fault):
    host, client = lab.host(network, {80: lab.backend(echo)}), lab.client(network)
    address = host.address
    # An open stream keeps the session, even when its circuit closes.
    assert echoes(lab.enter_context(client.connect(address)))
    getattr(host, fault)()
    with ThreadPoolExecutor() as pool:
        page = pool.submit(client.curl, f"http://{address}/", http=True)
        assert visit(client, address) in (OFFLINE, TIMEOUT)
    assert b"This page comes from Lanternhouse" in page.result().stdout


def test_a_busy_session_confirms_nothing_without_its_host(lab, network):
    host, client = lab.host(network, {80: lab.backend(echo)}), lab.client(network)
    address = host.address
    assert [visit(client, address) for _ in range(4)] == ["served"] * 4
    host.pause()
    with ThreadPoolExecutor() as pool:
        connecting = pool.submit(client.connect, address)
        confirmed = wait([connecting], 0.5).done
        host.resume()
    with connecting.result() as stream:
        assert not confirmed and echoes(stream)


def test_a_busy_session_is_refused_as_soon_as_the_port_has_closed(lab, network, client):
    backend = lab.backend(echo)
    address = lab.host(network, {80: backend}).address
    assert [visit(client, address) for _ in range(4)] == ["served"] * 4
    backend.stop()
    assert visit(client, address) == REFUSED


def test_quick_connect_does_not_ask_the_host(lab, network):
    host = lab.host(network, {80: lab.backend(echo)})
    client, address = lab.client(network, "--quick-connect"), host.address
    assert visit(client, address) == "served"
    host.pause()
    with client.connect(address) as stream:
        host.resume()
        assert echoes(stream)


def test_a_path_that_breaks_ten_times_is_mended_each_time(lab):
    line = HomeLine(lab)
    network = lab.network(authorities=1)
    host = lab.host(network, {80: lab.backend(echo, unix=True)}, prefix=line.prefix)
    client = lab.client(network)
    with client.connect(host.address) as stream:
        for _ in range(10):
            assert echoes(stream) and visit(client, host.address) == "served"
            subprocess.run([*line.prefix, "ss", "--tcp", "--kill"], check=True, capture_output=True)
        assert echoes(stream)
    if not host.status()["services"][0]["resumed"]:
        pytest.skip("this kernel cannot close another process's sockets")
    assert host.status()["services"][0]["resumed"] >= 10


@pytest.mark.parametrize("kbit_s, downloads", [(512, 1), (5000, 50)])
def test_a_host_on_a_thin_line_serves_or_is_busy(lab, kbit_s, downloads):
    def serve(stream):
        if stream.recv(1) == b"p":
            return stream.sendall(b"p")
        while True:
            stream.sendall(bytes(1 << 16))

    def download(stream):
        with suppress(OSError):
            stream.sendall(b"d")
            while stream.recv(1 << 16):
                pass

    def visit_at(second):
        time.sleep(second)
        return visit(client, address, f"at {second}")

    line = HomeLine(lab)
    line.limit(kbit_s)
    network = lab.network(authorities=1)
    host = lab.host(network, {80: lab.backend(serve, unix=True)}, prefix=line.prefix)
    client, address = lab.client(network), host.address
    streams = [lab.enter_context(client.connect(address, 80, str(n))) for n in range(downloads)]
    for stream in streams:
        threading.Thread(target=download, args=[stream], daemon=True).start()
    with ThreadPoolExecutor(8) as pool:
        seen = Counter(pool.map(visit_at, range(2, 18, 2)))
    host.kill()
    assert set(seen) <= {"served", BUSY} and seen["served"], seen
