"""A program that writes to a stream is woken often, however slowly its bytes leave.

Linux wakes a blocked writer when a third of its buffer has gone, and sizes that buffer by what the
reader lets it have in flight. At 4 MB, a reader of 20 kB/s is given up by a server after a minute.
"""

import inspect
import queue
import socket

import pytest
from harness import PATIENCE
from harness.delivery import forward
from harness.enclosed import inside, needs_root, python

LARGEST = 1_500_000


def buffer_after_a_burst(stream):
    # BBR sizes its flight by the clock, which would make this a test of the machine's load.
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    stream.sendall(bytes(20_000_000))
    return stream.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)


def discard(stream):
    while stream.recv(1 << 20):
        pass


@pytest.fixture
def sink(lab, network):
    return lab.host(network, {80: lab.backend(discard)}).address


def test_a_backends_buffer_stays_small(lab, network, client):
    sizes = queue.Queue()
    backend = lab.backend(lambda stream: sizes.put(buffer_after_a_burst(stream)))
    with client.connect(lab.host(network, {80: backend}).address) as stream:
        discard(stream)
    assert sizes.get(timeout=PATIENCE) < LARGEST


def test_an_uploaders_buffer_stays_small_through_socks(client, sink):
    with client.connect(sink) as stream:
        assert buffer_after_a_burst(stream) < LARGEST


def test_an_uploaders_buffer_stays_small_through_http(client, sink):
    with socket.create_connection(("127.0.0.1", client.http_port), PATIENCE) as stream:
        stream.sendall(f"CONNECT {sink}:80 HTTP/1.1\r\nHost: {sink}\r\n\r\n".encode())
        assert b" 200 " in stream.recv(1000)
        assert buffer_after_a_burst(stream) < LARGEST


def test_an_uploaders_buffer_stays_small_through_a_forward(lab, client, sink):
    port = forward(lab, client, f"{sink}:80")
    with socket.create_connection(("127.0.0.1", port), PATIENCE) as stream:
        assert buffer_after_a_burst(stream) < LARGEST


@needs_root
def test_an_uploaders_buffer_stays_small_under_run(client, sink):
    script = f"""import socket
{inspect.getsource(buffer_after_a_burst)}
stream = socket.create_connection(("{sink}", 80))
print(buffer_after_a_burst(stream))
stream.shutdown(socket.SHUT_WR)
stream.recv(1)
"""
    assert int(inside(client, *python(script))) < LARGEST
