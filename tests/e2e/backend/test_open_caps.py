"""Open bugs of a host that has a `bandwidth` cap."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from guard.test_without_pins import bytes_sent
from harness import SocksError, known_issue, promised, read_all


def endless(stream):
    while True:
        stream.sendall(bytes(1 << 16))


def begin(lab, client, address, user):
    with suppress(SocksError):
        return lab.enter_context(client.connect(address, user=user))


@known_issue
def test_many_services_admit_no_more_transfers_than_the_cap_carries(lab, network):
    backend, client = lab.backend(endless), lab.client(network)
    services = {f"s{number}": {80: backend} for number in range(30)}
    host = lab.host_many(network, services, "--bandwidth=50kB/s")
    addresses = [host.address_of(name) for name in services]
    with ThreadPoolExecutor(len(addresses)) as pool:
        tries = []
        for address in addresses:
            tries.append(pool.submit(begin, lab, client, address, address))
            time.sleep(0.2)
    host.kill()
    admitted = sum(bool(each.result()) for each in tries)
    with promised():
        assert admitted <= 15


@known_issue
def test_a_service_has_its_part_of_the_cap_beside_anothers_readers(lab, network):
    backend, client = lab.backend(endless), lab.client(network)
    services = {"popular": {80: backend}, "other": {80: backend}}
    host = lab.host_many(network, services, "--bandwidth=200kB/s")
    popular, other = map(host.address_of, services)
    download = lab.enter_context(client.connect(other))
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(lambda number: begin(lab, client, popular, str(number)), range(12)))

    def received_in(seconds):
        size, end = 0, time.monotonic() + seconds
        while time.monotonic() < end:
            size += len(download.recv(1 << 20))
        return size

    received_in(3)
    size = received_in(8)
    host.kill()
    with promised():
        assert size > 8 * 30_000


@known_issue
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
    with promised():
        assert rate < 75_000
