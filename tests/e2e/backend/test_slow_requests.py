"""A request whose body comes late does not pass for a backend's progress."""

import itertools
import threading
import time
from contextlib import suppress

from harness import read_exactly
from harness.replicas import service_of

ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"


def read_head(lines):
    return list(itertools.takewhile(bytes.strip, lines))


def test_a_health_check_finds_a_deadlock_while_visitors_post_forms(lab, network, client):
    unlocked = threading.Event()
    unlocked.set()
    lab.callback(unlocked.set)

    def serve(stream):
        with stream.makefile("rb") as lines:
            while head := read_head(lines):
                lines.read(2 if head[0].startswith(b"POST") else 0)
                unlocked.wait()
                stream.sendall(ANSWER)

    host = lab.host(network, {80: lab.backend(serve)}, "--health=80=/health")
    kept = [lab.enter_context(client.connect(host.address)) for _ in range(12)]
    for stream in kept:
        stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert read_exactly(stream, len(ANSWER)) == ANSWER
    # A probe that is answered meanwhile shows that they hold no last worker.
    time.sleep(3)
    unlocked.clear()
    for stream in kept:
        with suppress(OSError):
            stream.sendall(b"POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n")
            time.sleep(0.3)
            stream.sendall(b"ab")
        time.sleep(0.7)
    ailment = service_of(host).get("unwell")
    host.kill()
    assert ailment
