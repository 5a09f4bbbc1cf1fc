"""How a plain request through the HTTP proxy ends, for programs that keep their connections."""

import queue
import socket
import subprocess
import time
from contextlib import suppress

import pytest
from harness import PATIENCE, read_all, read_exactly


def read_head(stream):
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += read_exactly(stream, 1)
    return head


def answer(status):
    return b"HTTP/1.1 %d So\r\nContent-Length: 0\r\n\r\n" % status


def request(lab, client, method, url, length=None):
    stream = lab.enter_context(socket.create_connection(("127.0.0.1", client.http_port), PATIENCE))
    framing = "" if length is None else f"Content-Length: {length}\r\n"
    stream.sendall(f"{method} {url} HTTP/1.1\r\nConnection: keep-alive\r\n{framing}\r\n".encode())
    return stream


def test_an_upload_that_is_answered_first_arrives_whole(lab, network, client):
    body, sent, heard = bytes(900_000), queue.Queue(), queue.Queue()

    def serve(stream):
        read_head(stream)
        sent.get(timeout=PATIENCE)
        time.sleep(1)
        stream.sendall(answer(202))
        time.sleep(4)
        size = 0
        with suppress(OSError):
            while size < len(body) and (more := stream.recv(1 << 16)):
                size += len(more)
        heard.put(size)

    address = lab.host(network, {80: lab.backend(serve)}).address
    stream = request(lab, client, "POST", f"http://{address}/", len(body))
    stream.sendall(body)
    sent.put(True)
    assert b" 202 " in read_head(stream)
    assert heard.get(timeout=PATIENCE) == len(body)


@pytest.mark.parametrize("kept, options", [(True, []), (False, ["-d", "pay=1"])])
def test_a_lost_request_is_not_sent_again(lab, network, client, kept, options):
    lost = []

    def serve(stream):
        lost.append(1) if b"/lost" in read_head(stream) else stream.sendall(answer(200))

    url = f"http://{lab.host(network, {80: lab.backend(serve)}).address}/"
    proxy = "--proxy", f"127.0.0.1:{client.http_port}", "--noproxy", ""
    curl = ["curl", "-qs", *[*proxy, url, "--next"] * kept, *proxy, "-i", *options, url + "lost"]
    output = subprocess.run(curl, capture_output=True, timeout=PATIENCE).stdout
    assert b"Lanternhouse-Error: in_doubt" in output and lost == [1]


@pytest.mark.parametrize("status", [413, 502])
def test_an_answer_reaches_a_program_that_first_sends_all(lab, network, client, status):
    """As Firefox does, which starts again if it is reset."""

    def serve(stream):
        read_head(stream)
        read_exactly(stream, 1000)
        if status != 502:
            stream.sendall(answer(status))

    address = lab.host(network, {80: lab.backend(serve)}).address
    stream = request(lab, client, "POST", f"http://{address}/", 30_000_000)
    stream.sendall(bytes(30_000_000))
    assert read_all(stream).startswith(b"HTTP/1.1 %d " % status)


@pytest.mark.parametrize("status", [202, 303, 413, 507])
def test_only_an_error_keeps_the_rest_of_an_upload_off_the_network(lab, network, client, status):
    size, counts = 100_000_000, queue.Queue()

    def serve(stream):
        read_head(stream)
        stream.sendall(answer(status))
        count = 0
        with suppress(ConnectionError):
            while count < size and (block := stream.recv(1 << 20)):
                count += len(block)
        counts.put(count)

    address = lab.host(network, {80: lab.backend(serve)}).address
    stream = request(lab, client, "POST", f"http://{address}/", size)
    for _ in range(100):
        stream.sendall(bytes(size // 100))
    assert read_all(stream).startswith(b"HTTP/1.1 %d " % status)
    count = counts.get(timeout=PATIENCE)
    assert count == size if status < 400 else count < size / 4
