"""`connect` succeeds only if the backend has read all of its input."""

import select
import socket
import subprocess
import sys
import time

import pytest
from harness import BINARY, PATIENCE, drops, echo, eventually, read_all
from harness.delivery import A_WHILE, IN_DOUBT, TAIL, command, narrow_listener, sender_is_open


@pytest.mark.parametrize("reads", [True, False])
def test_connect_waits_until_the_backend_has_its_input(lab, network, client, reads):
    listener, target = narrow_listener(lab)
    process = command(lab, client, "connect", lab.host(network, {7: target}).address + ":7")
    with listener.accept()[0] as stream:
        stream.shutdown(socket.SHUT_WR)
        process.stdin.write(TAIL)
        process.stdin.close()
        stream.recv(1, socket.MSG_PEEK)
        time.sleep(A_WHILE)
        assert process.poll() is None and sender_is_open(stream)
        assert not reads or read_all(stream) == TAIL
    assert process.wait(PATIENCE) == (0 if reads else 1)


def test_connect_fails_if_a_local_backend_leaves_its_input_unread(lab, network, client):
    def glance(stream):
        stream.shutdown(socket.SHUT_WR)
        stream.recv(1, socket.MSG_PEEK)
        time.sleep(A_WHILE)

    target = lab.host(network, {7: lab.backend(glance)}).address + ":7"
    process = command(lab, client, "connect", target)
    process.communicate(b"a record", PATIENCE)
    assert process.returncode == 1


@pytest.mark.parametrize("input_too", [False, True])
def test_connect_ends_a_socket_only_if_it_is_its_input_too(lab, network, client, input_too):
    target = lab.host(network, {7: lab.backend(lambda s: s.sendall(b"hello"))}).address + ":7"
    mine, shared = map(lab.enter_context, socket.socketpair())
    mine.settimeout(PATIENCE)
    stdin = shared if input_too else subprocess.DEVNULL
    process = command(lab, client, "connect", target, stdin=stdin, stdout=shared)
    if not input_too:
        assert process.wait(PATIENCE) == 0
        shared.sendall(b" again")
        shared.close()
    assert read_all(mine) == (b"hello" if input_too else b"hello again")
    mine.close()
    assert process.wait(PATIENCE) == 0


@pytest.mark.parametrize("closed, name", [(0, b"input"), (1, b"output")])
def test_connect_names_a_standard_stream_that_is_closed(lab, network, client, closed, name):
    target = lab.host(network, {7: lab.backend(echo)}).address + ":7"
    words = ["sh", "-c", f'exec "$@" {closed}>&-', "sh", BINARY, "connect", "--state", client.state]
    done = subprocess.run([*words, target], input=b"hi", capture_output=True, timeout=PATIENCE)
    assert done.returncode == 1 and name + b" is closed" in done.stderr


def test_a_backend_that_reads_only_after_the_end_is_given_it(lab, network, client):
    def count(stream):
        ended = select.poll()
        ended.register(stream, select.POLLRDHUP)
        ended.poll(1000 * PATIENCE)
        stream.sendall(b"%d" % len(read_all(stream)))

    target = lab.host(network, {7: lab.backend(count)}).address + ":7"
    process = command(lab, client, "connect", target)
    assert process.communicate(b"a record", PATIENCE / 2)[0] == b"8" and process.returncode == 0


HALF_CLOSE_LATE = """
import contextlib, select, socket, sys, threading, time
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print()
def serve(stream):
    with stream, contextlib.suppress(OSError):
        ended = select.poll()
        ended.register(stream, select.POLLRDHUP)
        ended.poll()
        order = stream.recv(9, socket.MSG_PEEK)
        if order == b"first":
            stream.recv(9)
        stream.shutdown(socket.SHUT_WR)
        if order == b"later":
            time.sleep(0.5)
            stream.recv(9)
        if order == b"most":
            stream.recv(3)
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""


@pytest.mark.parametrize("published", [False, True])
def test_a_late_half_close_earns_a_receipt_only_after_reading(lab, network, client, published):
    port = lab.port()
    line = [sys.executable, "-uc", HALF_CLOSE_LATE, str(port)]
    if published:
        server = command(lab, client, "run", "--publish", f"{port}=127.0.0.1:{port}", "--", *line)
    else:
        server = lab.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE))
        lab.callback(server.kill)
    server.stdout.readline()
    with socket.socket() as first:
        eventually(lambda: first.connect_ex(("127.0.0.1", port)) == 0, "the port")
    target = lab.host(network, {7: f"127.0.0.1:{port}"}).address + ":7"
    statuses = {b"never": 1, b"most": 1, b"first": 0, b"later": 0}
    visitors = {order: command(lab, client, "connect", target) for order in statuses}
    for order, visitor in visitors.items():
        with visitor.stdin:
            visitor.stdin.write(order)
    assert {order: visitor.wait(PATIENCE) for order, visitor in visitors.items()} == statuses


def unread_record(lab, network, client):
    """The backend's socket has all the input of `connect`, and its end."""
    listener, target = narrow_listener(lab)
    host = lab.host(network, {7: target})
    process = command(lab, client, "connect", f"{host.address}:7")
    stream = lab.enter_context(listener.accept()[0])
    with process.stdin:
        process.stdin.write(b"a record")
    ended = select.poll()
    ended.register(stream, select.POLLRDHUP)
    assert ended.poll(1000 * PATIENCE)
    return host, process, stream


def test_other_closes_do_not_cost_a_late_reader_its_receipt(lab, network, client):
    host, process, stream = unread_record(lab, network, client)
    with stream:
        stream.shutdown(socket.SHUT_WR)
        host.pause()
        for _ in range(20_000):
            socket.socket().close()
        host.resume()
        time.sleep(A_WHILE)
        assert read_all(stream) == b"a record"
    assert process.wait(PATIENCE) == 0


def test_connect_ends_though_a_late_backend_keeps_its_socket(lab, network, client):
    host, process, stream = unread_record(lab, network, client)
    with stream:
        host.pause()
        assert read_all(stream) == b"a record"
        stream.shutdown(socket.SHUT_WR)
        host.resume()
        assert process.wait(PATIENCE) == IN_DOUBT


@pytest.mark.parametrize("size", [2000, 3_000_000])
def test_an_upload_that_receive_refuses_is_lost_and_its_refusal_arrives(lab, network, client, size):
    _, address = drops.start(lab, network, lab.folder("in"), "receive", "in", "--max-size", "1kB")
    process = command(lab, client, "connect", f"{address}:80")
    request = b"PUT /a HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % size + bytes(size)
    head, _, page = process.communicate(request, PATIENCE)[0].partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 413 ") and b"Content-Length: %d" % len(page) in head
    assert process.returncode == 1


def test_a_second_upload_on_one_connection_to_receive_is_lost(lab, network, client):
    _, address = drops.start(lab, network, lab.folder("in"), "receive", "in")
    process = command(lab, client, "connect", f"{address}:80")
    answer = process.communicate(2 * b"PUT /a HTTP/1.1\r\nContent-Length: 1\r\n\r\na", PATIENCE)[0]
    assert (answer.count(b"HTTP/1.1 2"), process.returncode) == (1, 1)


def test_stray_bytes_after_a_request_do_not_cut_a_shared_file(lab, network, client, tmp_path):
    (tmp_path / "a").write_bytes(TAIL)
    share, address = drops.start(lab, network, tmp_path, "share", "a")
    process = command(lab, client, "connect", f"{address}:80", bufsize=0)
    process.stdin.write(b"GET /a HTTP/1.1\r\n\r\n")
    assert process.stdout.read().endswith(TAIL)
    process.communicate(b"\r\n", PATIENCE)
    assert process.returncode == IN_DOUBT
    eventually(lambda: "sent" in share.log.read_text(), "the log of the download")
