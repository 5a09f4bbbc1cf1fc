"""A proxy's port or a forward passes on every byte, and then the true end."""

import queue
import resource
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import PATIENCE, SocksError, echo, eventually, read_all, read_exactly
from harness.delivery import A_WHILE, TAIL, forward, narrow_listener, narrow_socket, read_to_any_end
from harness.delivery import sender_is_open


def socks_request(address, port):
    return b"\5\1\0\5\1\0\3" + bytes([len(address)]) + address.encode() + port.to_bytes(2, "big")


SOCKS_REPLIES = 12


@pytest.mark.parametrize("way", ["socks", "forward"])
def test_a_paused_reader_keeps_its_sender(lab, network, client, way):
    address = lab.host(network, {7: lab.backend(lambda stream: stream.sendall(TAIL))}).address
    stream = narrow_socket(lab)
    if way == "socks":
        stream.connect(("127.0.0.1", client.socks_port))
        stream.sendall(socks_request(address, 7))
        read_exactly(stream, SOCKS_REPLIES)
    else:
        stream.connect(("127.0.0.1", forward(lab, client, f"{address}:7")))
    stream.shutdown(socket.SHUT_WR)
    stream.recv(1, socket.MSG_PEEK)
    time.sleep(A_WHILE)
    assert sender_is_open(stream)
    assert read_all(stream) == TAIL


@pytest.mark.parametrize("way", ["socks", "http", "forward"])
def test_an_answer_that_a_reset_follows_is_delivered(lab, network, client, way):
    answer = b"HTTP/1.1 503 Busy\r\nContent-Length: 4\r\n\r\nbusy"

    def answer_unread(stream):
        stream.recv(1, socket.MSG_PEEK)
        stream.sendall(answer)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    address = lab.host(network, {80: lab.backend(answer_unread)}).address
    request = f"GET http://{address}/ HTTP/1.1\r\n\r\n".encode()
    ports = {"socks": client.socks_port, "http": client.http_port}
    port = ports.get(way) or forward(lab, client, f"{address}:80")
    for _ in range(50):
        with socket.create_connection(("127.0.0.1", port), PATIENCE) as stream:
            stream.sendall((socks_request(address, 80) if way == "socks" else b"") + request)
            assert read_to_any_end(stream).endswith(b"\r\n\r\nbusy")


def test_a_writer_that_is_blocked_on_a_forward_is_reset(lab, network, client):
    def pour(stream):
        while True:
            stream.sendall(bytes(1 << 16))

    host = lab.host(network, {7: lab.backend(pour)})
    port = forward(lab, client, f"{host.address}:7")
    with socket.create_connection(("127.0.0.1", port), A_WHILE) as stream:
        eventually(lambda: host.status()["services"][0]["sessions"], "the visit")
        with suppress(TimeoutError):
            pour(stream)
        host.kill()
        host.start()
        stream.settimeout(PATIENCE)
        with pytest.raises(ConnectionError):
            pour(stream)


def test_a_forward_leaves_files_for_the_rest_of_its_client(lab, network):
    address, port = lab.host(network, {7: lab.backend(echo)}).address, lab.port()
    client = lab.client(network, f"--forward=127.0.0.1:{port}={address}:7", "--extended-errors")
    resource.prlimit(client.pid, resource.RLIMIT_NOFILE, (256, 256))

    def is_served(_):
        with suppress(ConnectionError):
            stream = lab.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE))
            stream.sendall(b"x")
            return read_exactly(stream, 1) == b"x"
        return False

    with ThreadPoolExecutor(50) as pool:
        served = sum(pool.map(is_served, range(200)))
    assert 40 < served < 70 and client.status()["streams"] == served
    with pytest.raises(SocksError):
        for _ in range(60):
            lab.enter_context(client.connect(address, 7))


def test_a_greeting_does_not_cut_the_message_of_a_sender_that_has_closed(lab, network, client):
    heard = queue.Queue()

    def greet_late(stream):
        if stream.recv(1, socket.MSG_PEEK):
            stream.sendall(b"220 hello\n")
            time.sleep(0.5)
            try:
                heard.put(read_all(stream))
            except ConnectionResetError as error:
                heard.put(error)

    port = forward(lab, client, lab.host(network, {25: lab.backend(greet_late)}).address + ":25")
    with socket.create_connection(("127.0.0.1", port)) as stream:
        stream.send(b"a record", socket.MSG_MORE)
    assert heard.get(timeout=PATIENCE) == b"a record"


def test_an_urgent_byte_leaves_no_gap_either_way(lab, network, client):
    def send(stream):
        for text, flags in (b"ab", 0), (b"X", socket.MSG_OOB), (b"cd", 0):
            stream.send(text, flags)
        stream.shutdown(socket.SHUT_WR)

    listener, target = narrow_listener(lab)
    with client.connect(lab.host(network, {7: target}).address, 7) as near:
        send(near)
        with listener.accept()[0] as far:
            send(far)
            assert read_all(far) == read_all(near) == b"abXcd"
