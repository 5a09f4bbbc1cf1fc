"""Open bugs: a host that could serve says that it cannot."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import SocksError, eventually, known_issue, promised
from harness.replicas import service_of


@known_issue
def test_a_host_that_was_off_as_the_roster_stood_still_knows_that_it_is_found(lab):
    network = lab.network("--period", "12s", relays=12, authorities=1)
    host, client = lab.host(network, {80: lab.site({"/": b"hello"})}), lab.client(network)
    address = host.address
    network.stop(*network.authorities())
    host.stop()
    time.sleep(26)
    host.start()
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")
    with promised():
        eventually(lambda: service_of(host)["reachable"], "it to say so", 5)


@known_issue
def test_slow_transfers_do_not_keep_a_capped_service_busy(lab, network):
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
    with promised():
        assert all(visits)
