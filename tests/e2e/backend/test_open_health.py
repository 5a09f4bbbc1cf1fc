"""An open bug: uploads hide a frozen server behind `run --publish`."""

import threading
import time
from contextlib import suppress

from backend.test_hidden_workers import published_server
from harness import known_issue, promised, read_exactly
from harness.replicas import service_of

UPLOAD = b"POST / HTTP/1.1\r\nContent-Length: 400000\r\n\r\n" + bytes(400_000)


def upload(stream):
    """For ten seconds at most."""

    def send():
        with stream, suppress(OSError):
            stream.settimeout(10)
            stream.sendall(UPLOAD)
            stream.recv(1)

    threading.Thread(target=send, daemon=True).start()


@known_issue
def test_a_health_check_finds_a_frozen_published_server_among_uploads(lab, network, client):
    server, target = published_server(lab, client)
    host = lab.host(network, {80: target}, "--health", "80=/health")
    kept = [lab.enter_context(client.connect(host.address)) for _ in range(9)]
    for stream in kept:
        stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert read_exactly(stream, 12) == b"HTTP/1.1 200"
        stream.recv(99)
    assert server.ask() == "freezing"
    for stream in kept:
        upload(stream)
        time.sleep(1)
    ailment = service_of(host).get("unwell")
    host.kill()
    with promised():
        assert ailment
