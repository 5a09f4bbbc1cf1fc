"""An open bug: a request keeps its file after its program has gone."""

import threading
import time
from contextlib import suppress

from harness import SocksError, echo, known_issue, promised


@known_issue
def test_requests_whose_programs_have_gone_do_not_fill_a_client(lab, network):
    over = threading.Event()
    backends = lab.backend(lambda _: over.wait()), lab.backend(echo)
    hung, well = (lab.host(network, {80: backend}).address for backend in backends)
    lab.callback(over.set)
    client = lab.client(network, prefix=["prlimit", "--nofile=64"])

    def ask_and_leave(address):
        with suppress(SocksError, ConnectionError, EOFError), client.connect(address) as stream:
            return stream.send(b"GET / HTTP/1.1\r\n\r\n")

    assert ask_and_leave(well)
    for _ in range(64):
        ask_and_leave(hung)
    time.sleep(10)
    with promised():
        assert ask_and_leave(well)
