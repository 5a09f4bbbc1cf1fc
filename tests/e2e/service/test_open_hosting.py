"""Open bugs: a host that could serve says that it cannot."""

import time

from harness import eventually, known_issue, promised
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
