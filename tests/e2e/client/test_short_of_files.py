"""Requests that one service leaves unanswered keep no visitor from another."""

import socket
import threading
from contextlib import suppress

from harness import SocksError, echo, eventually, read_exactly
from harness.delivery import forward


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
    assert ask_and_leave(well)


def test_nor_do_those_that_came_by_a_forward(lab, network):
    over = threading.Event()
    backends = lab.backend(lambda _: over.wait()), lab.backend(echo)
    hung, well = (lab.host(network, {80: backend}).address for backend in backends)
    lab.callback(over.set)
    client = lab.client(network, prefix=["prlimit", "--nofile=128"])
    port = forward(lab, client, f"{hung}:80")
    for _ in range(128):
        with socket.create_connection(("127.0.0.1", port)) as stream:
            stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
    eventually(lambda: client.status()["streams"] > 64)
    eventually(lambda: b"client_full" in client.curl(f"http://{hung}/", "-m1", http=True).stdout)
    with client.connect(well) as stream:
        stream.sendall(b"ping")
        assert read_exactly(stream, 4) == b"ping"
