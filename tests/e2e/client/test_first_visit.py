"""The main job, with real processes: a client reaches a service and gets the right bytes."""

import random
import re
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import SocksError, echo, eventually, read_all, read_exactly

PAGE = b"<h1>Hello</h1>\n"


@pytest.fixture(scope="module")
def pages():
    return {"/": PAGE}


@pytest.fixture(scope="module")
def host(shared_lab, network, pages):
    def greet_then_count(stream):
        stream.sendall(b"SSH-2.0-first\r\n")
        stream.sendall(b"%d bytes" % len(read_all(stream)))

    ports = {
        80: shared_lab.site(pages),
        81: shared_lab.site({"/": b"over a Unix socket"}, unix=True),
        7: shared_lab.backend(echo),
        22: shared_lab.backend(greet_then_count),
    }
    return shared_lab.host(network, ports, "--framed")


def test_curl_fetches_a_page(client, host):
    assert re.fullmatch(r"[a-z2-7]{56}\.lantern", host.address)
    assert client.get(host.address) == PAGE


def test_letter_case_and_subdomains_do_not_matter(client, host):
    with client.connect("www.Mirror." + host.address.upper(), 7) as stream:
        stream.sendall(b"ping")
        assert read_exactly(stream, 4) == b"ping"


def test_backend_on_a_unix_socket(client, host):
    assert client.get(host.address + ":81") == b"over a Unix socket"


def test_100_mb_each_way(client, host, pages, tmp_path):
    content = random.Random(1).randbytes(100_000_000)
    upload = tmp_path / "upload"
    upload.write_bytes(content)
    client.get(host.address, "/large", "--upload-file", upload)
    upload.unlink()
    # Compared outside the assertion, since pytest would print the difference.
    arrived = pages["/large"] == content
    returned = client.get(host.address, "/large") == content
    assert arrived and returned


def test_server_speaks_first_and_half_close_works(client, host):
    with client.connect(host.address, 22) as stream:
        assert read_exactly(stream, 15) == b"SSH-2.0-first\r\n"
        stream.sendall(bytes(300_000))
        stream.shutdown(socket.SHUT_WR)
        assert read_all(stream) == b"300000 bytes"


def test_many_streams_at_once_keep_their_own_bytes(client, host):
    address = host.address

    def exchange(number):
        content = random.Random(number).randbytes(20_000)
        with client.connect(address, 7, user=f"user{number % 4}") as stream:
            stream.sendall(content)
            stream.shutdown(socket.SHUT_WR)
            return read_all(stream) == content

    with ThreadPoolExecutor(32) as pool:
        assert all(pool.map(exchange, range(32)))


def test_a_closed_port_is_refused(client, host):
    with pytest.raises(SocksError) as refusal:
        client.connect(host.address, 9)
    assert refusal.value.code == 0x05


def test_fetch_returns_what_publish_had_acknowledged(lab, network, client):
    host = lab.host(network, {7: lab.backend(echo)})
    address = host.address
    published = host.ask("publish")
    fetched = client.ask("fetch", address)

    assert (fetched["period"], fetched["revision"]) >= (published["period"], published["revision"])
    if (fetched["period"], fetched["revision"]) == (published["period"], published["revision"]):
        assert fetched["digest"] == published["digest"]
    assert len(published["acknowledged_by"]) >= fetched["k"] == 3
    relays = {relay.id for relay in network.relays()}
    assert set(published["acknowledged_by"]) <= set(fetched["directories"]) <= relays
    (service,) = host.status()["services"]
    assert (service["name"], service["address"], service["reachable"]) == ("default", address, True)


def test_a_restarted_host_keeps_its_address(lab, network, client):
    host = lab.host(network, {80: lab.site({"/": PAGE})})
    address = host.address
    assert client.get(address) == PAGE
    host.stop()
    host.start()
    assert host.address == address
    assert client.get(address) == PAGE


def test_the_smallest_network_works_again_after_a_restart(lab):
    network = lab.network(relays=12, authorities=1)
    host = lab.host(network, {80: lab.site({"/": PAGE})})
    client = lab.client(network)
    assert client.get(host.address) == PAGE

    nodes = network.nodes()
    network.down()
    network.start(*nodes)
    eventually(lambda: client.curl(f"http://{host.address}/").stdout == PAGE, "a visit")
