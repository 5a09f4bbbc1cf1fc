"""Open bugs of a host that has a `bandwidth` cap."""

import socket
import time

from guard.test_without_pins import bytes_sent
from harness import known_issue, promised, read_all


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
