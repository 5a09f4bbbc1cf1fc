"""Success, a receipt or a clean end means that the other side has every byte."""

import os
import queue
import resource
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import BINARY, PATIENCE, SocksError, drops, echo, eventually, read_all, read_exactly
from harness.clocks import jumping
from harness.known import known_issue, promised

# More than a small receive buffer takes, and less than the sender's kernel does.
TAIL = b"t" * 60_000
# For something wrong to happen. A slow machine only makes that less likely.
A_WHILE = 1.5
IN_DOUBT = 121


def command(lab, client, name, *words, **options):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    line = [str(word) for word in (BINARY, name, "--state", client.state, *words)]
    process = lab.enter_context(subprocess.Popen(line, **pipes | options))
    lab.callback(process.kill)
    return process


def forward(lab, client, target):
    port = lab.port()
    command(lab, client, "connect", target, "--listen", f"127.0.0.1:{port}").stdout.readline()
    return port


def narrow_socket(lab):
    stream = lab.enter_context(socket.socket())
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    stream.settimeout(PATIENCE)
    return stream


def narrow_listener(lab):
    listener = narrow_socket(lab)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("127.0.0.1", lab.port()))
    listener.listen()
    return listener, "{}:{}".format(*listener.getsockname())


def socks_request(address, port):
    return b"\5\1\0\5\1\0\3" + bytes([len(address)]) + address.encode() + port.to_bytes(2, "big")


SOCKS_REPLIES = 12


def sender_is_open(reader):
    """Whether a process holds the other end. If none does, the kernel soon drops what it owes."""
    # The kernel filters, because a whole listing can miss a row while other sockets come and go.
    ends = ["sport", f"= :{reader.getpeername()[1]}", "dport", f"= :{reader.getsockname()[1]}"]
    row = subprocess.check_output(["ss", "-Htne", *ends], text=True)
    return " ino:" in row and " ino:0 " not in row


def read_to_any_end(stream):
    received = b""
    with suppress(ConnectionError):
        while more := stream.recv(1 << 16):
            received += more
    return received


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


SEND_AND_END = (
    "import signal, socket, sys; signal.signal(signal.SIGTERM, signal.SIG_IGN);"
    "s = socket.create_connection((sys.argv[1], 7));"
    "s.sendall(b'x' * int(sys.argv[2])); s.close(); print()"
)


def test_run_tells_of_an_upload_that_is_lost_after_a_greeting(lab, network, client):
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    script = SEND_AND_END.replace("s.sendall", "s.recv(1); s.sendall")
    process = command(lab, client, "run", "--", sys.executable, "-uc", script, address, 300_000)
    with listener.accept()[0] as stream:
        stream.sendall(b"!")
        process.stdout.readline()
        time.sleep(A_WHILE)
    assert process.wait(PATIENCE) == 1


@pytest.mark.parametrize("unix", [False, True])
def test_a_published_server_gets_what_came_before_its_host_went(lab, client, unix):
    """The host may have given a receipt for it."""
    server = """
import socket
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
listener.bind(("", 7))
listener.listen()
print()
stream, size = listener.accept()[0], 0
stream.sendall(b"!")
input()
try:
    while more := stream.recv(1 << 16):
        size += len(more)
    print(size, "clean")
except ConnectionResetError:
    print(size, "reset")
"""
    folder = lab.enter_context(tempfile.TemporaryDirectory())
    place = f"{folder}/socket" if unix else ("127.0.0.1", lab.port())
    outside = f"unix:{place}" if unix else f"127.0.0.1:{place[1]}"
    words = ["--publish", f"7={outside}", "--", sys.executable, "-uc", server]
    process = command(lab, client, "run", *words)
    process.stdout.readline()
    with socket.socket(socket.AF_UNIX if unix else socket.AF_INET) as host:
        eventually(lambda: host.connect_ex(place) == 0, "the published port")
        assert host.recv(1) == b"!"
        host.sendall(TAIL)
        host.shutdown(socket.SHUT_WR)
        time.sleep(A_WHILE)
        host.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    time.sleep(A_WHILE)
    size, end = process.communicate(b"\n", PATIENCE)[0].split()
    # A Unix socket cannot show afterwards whether it was ended or cut.
    assert int(size) == len(TAIL) and (unix or end == b"clean")


@pytest.mark.parametrize("fate", ["read", "dropped", "interrupted"])
def test_run_waits_for_a_slow_backend_and_tells_of_a_loss(lab, network, client, tmp_path, fate):
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    clock, size = tmp_path / "clock", 500_000
    program = ["/usr/bin/python3", "-uc", SEND_AND_END, address, size]
    settings = os.environ | jumping(clock)
    process = command(lab, client, "run", "--", "env", "-i", *program, env=settings)
    with listener.accept()[0] as stream:
        process.stdout.readline()
        time.sleep(A_WHILE)
        clock.write_text("+600")
        time.sleep(A_WHILE)
        assert process.poll() is None
        if fate == "read":
            assert read_all(stream) == b"x" * size
        if fate == "interrupted":
            eventually(lambda: process.terminate() or process.poll() is not None, "its end")
        if fate != "dropped":
            # The backend has not ended its own direction, and need not.
            process.wait(PATIENCE)
    assert process.wait(PATIENCE) == (0 if fate == "read" else 1)
    assert (b"not all that it sent" in process.stderr.read()) == (fate != "read")


def test_a_hang_up_does_not_end_the_wait_of_run_under_nohup(lab, network, client):
    listener, target = narrow_listener(lab)
    program = [sys.executable, "-uc", SEND_AND_END, lab.host(network, {7: target}).address, "8"]
    line = ["nohup", BINARY, "run", "--state", client.state, "--", *program]
    process = lab.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE))
    lab.callback(process.kill)
    with listener.accept()[0] as stream:
        process.stdout.readline()
        time.sleep(A_WHILE)
        process.send_signal(signal.SIGHUP)
        time.sleep(A_WHILE)
        assert process.poll() is None and read_exactly(stream, 8)
    assert process.wait(PATIENCE) == 0


def test_a_backend_that_half_closes_gets_all_that_run_sent(lab, network):
    """The client ends with `run`, so it cannot be left to finish the upload."""
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    client = lab.client(network, "--until-unused")
    program = ["/usr/bin/python3", "-uc", SEND_AND_END, address, 1_300_000]
    process = command(lab, client, "run", "--", *program)
    with listener.accept()[0] as stream:
        time.sleep(A_WHILE)
        stream.shutdown(socket.SHUT_WR)
        time.sleep(A_WHILE)
        assert len(read_all(stream)) == 1_300_000
    assert (process.wait(PATIENCE), process.stderr.read(), client.wait()) == (0, b"", 0)


ANSWER_AND_END = (
    "import socket; listener = socket.create_server(('', 7)); print();"
    "s = listener.accept()[0]; s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20);"
    "s.sendall(b'x' * 1_000_000); s.close()"
)


def status_as_minutes_pass(process, clock):
    for minutes in range(2, 200, 2):
        clock.write_text(f"+{60 * minutes}")
        with suppress(subprocess.TimeoutExpired):
            return process.wait(A_WHILE)
    pytest.fail("a visitor who reads nothing holds `run` for ever")


@pytest.mark.parametrize("reads, flags", [(True, []), (False, []), (False, ["--until-unused"])])
def test_a_published_server_may_answer_and_end(lab, network, tmp_path, reads, flags):
    client = lab.client(network, *flags)
    port, clock = lab.port(), tmp_path / "clock"
    words = ["--publish", f"7=127.0.0.1:{port}", "--", "env", "-i", "/usr/bin/python3", "-uc"]
    process = command(lab, client, "run", *words, ANSWER_AND_END, env=os.environ | jumping(clock))
    process.stdout.readline()
    stream = narrow_socket(lab)
    eventually(lambda: stream.connect_ex(("127.0.0.1", port)) == 0, "the published port")
    time.sleep(A_WHILE)
    if reads:
        assert len(read_all(stream)) == 1_000_000
        assert process.wait(PATIENCE) == 0
        return
    if not flags:
        client.stop()
    assert status_as_minutes_pass(process, clock) == 1
    assert b"not all that it sent" in process.stderr.read()
    with pytest.raises(ConnectionResetError):
        read_all(stream)


@known_issue
def test_a_slow_reader_gets_all_from_a_child_of_an_ended_published_server(lab, client, tmp_path):
    server = """
import os, socket, time
listener = socket.create_server(("", 7))
print()
stream = listener.accept()[0]
if os.fork() == 0:
    stream.sendall(bytes(1_000_000))
    time.sleep(999)
input()
"""
    port, clock = lab.port(), tmp_path / "clock"
    words = ["--publish", f"7=127.0.0.1:{port}", "--", "env", "-i", "/usr/bin/python3", "-uc"]
    process = command(lab, client, "run", *words, server, env=os.environ | jumping(clock))
    process.stdout.readline()
    stream = narrow_socket(lab)
    eventually(lambda: stream.connect_ex(("127.0.0.1", port)) == 0, "the published port")
    got = len(stream.recv(1))
    os.write(process.stdin.fileno(), b"\n")
    status_as_minutes_pass(process, clock)
    with suppress(ConnectionResetError):
        while block := stream.recv(1 << 16):
            got += len(block)
    with promised():
        assert got == 1_000_000


RECEIVE_ONLY = """
import socket, sys
listener = socket.create_server(("", 7))
print()
for order in sys.stdin:
    stream = listener.accept()[0]
    stream.shutdown(socket.SHUT_WR)
    if order == "read\\n":
        print(sum(map(len, iter(lambda: stream.recv(1 << 16), b""))))
    stream.close()
    print("closed")
"""


@pytest.mark.parametrize("unix", [False, True])
def test_a_receipt_covers_the_program_behind_a_published_port(lab, network, client, unix):
    folder = lab.enter_context(tempfile.TemporaryDirectory())
    place = f"{folder}/socket" if unix else ("127.0.0.1", lab.port())
    outside = f"unix:{place}" if unix else f"127.0.0.1:{place[1]}"
    program = ["/usr/bin/python3", "-uc", RECEIVE_ONLY]
    server = command(lab, client, "run", "--publish", f"7={outside}", "--", *program, bufsize=0)
    server.stdout.readline()
    # A host dials a backend that it finds down, and the program would take that for a visitor.
    first = lab.enter_context(socket.socket(socket.AF_UNIX if unix else socket.AF_INET))
    eventually(lambda: first.connect_ex(place) == 0, "the published port")
    server.stdin.write(b"close\n")
    assert server.stdout.readline() == b"closed\n"
    target = lab.host(network, {7: outside}).address + ":7"

    def status(order, data):
        server.stdin.write(order)
        visitor = command(lab, client, "connect", target)
        assert visitor.stdout.read() == b""
        if order != b"read\n":
            assert server.stdout.readline() == b"closed\n"
        with suppress(BrokenPipeError), visitor.stdin:
            visitor.stdin.write(data)
        return visitor.wait(PATIENCE)

    assert [status(b"close\n", b"a record") for _ in range(10)] == [1] * 10
    assert status(b"read\n", bytes(3_000_000)) == 0 and server.stdout.readline() == b"3000000\n"


# Longer than an end waits for the bytes before it.
PAST_THE_END = 3


@pytest.mark.parametrize("reads", [True, False])
def test_a_receipt_waits_for_a_backend_that_has_been_given_the_end(lab, network, client, reads):
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    process = command(lab, client, "run", "--", sys.executable, "-uc", SEND_AND_END, address, 8)
    with listener.accept()[0] as stream:
        process.stdout.readline()
        time.sleep(PAST_THE_END)
        assert process.poll() is None
        if reads:
            assert read_exactly(stream, 8) and process.wait(PATIENCE) == 0
    assert process.wait(PATIENCE) == (0 if reads else 1)


@pytest.mark.parametrize("unix", [False, True])
@pytest.mark.parametrize("reads", [True, False])
def test_run_gets_no_receipt_until_a_published_server_has_read(lab, network, client, unix, reads):
    """Some wait in the server's backlog, and the rest in the queue before it."""
    server = """
import socket
listener, streams = socket.create_server(("", 7), backlog=2), []
print()
if input() == "read":
    while True:
        streams.append(listener.accept()[0])
        try:
            streams[-1].recv(8)
        except ConnectionError:
            pass
"""
    folder = lab.enter_context(tempfile.TemporaryDirectory())
    place = f"{folder}/socket" if unix else ("127.0.0.1", lab.port())
    outside = f"unix:{place}" if unix else f"127.0.0.1:{place[1]}"
    words = ["--publish", f"7={outside}", "--", sys.executable, "-uc", server]
    published = command(lab, client, "run", *words, bufsize=0)
    published.stdout.readline()
    with socket.socket(socket.AF_UNIX if unix else socket.AF_INET) as first:
        eventually(lambda: first.connect_ex(place) == 0, "the published port")
    words = ["--", sys.executable, "-uc", SEND_AND_END, lab.host(network, {7: outside}).address, 8]
    senders = [command(lab, client, "run", *words) for _ in range(4)]
    for sender in senders:
        sender.stdout.readline()
    time.sleep(2 * PAST_THE_END)
    assert [sender.poll() for sender in senders] == [None] * 4
    published.stdin.write(b"read\n" if reads else b"stop\n")
    assert [sender.wait(PATIENCE) for sender in senders] == [0 if reads else 1] * 4


@pytest.mark.parametrize("unix", [False, True])
def test_an_ended_published_servers_slow_reader_gets_all(lab, network, client, tmp_path, unix):
    server = """
import contextlib, socket
listener = socket.create_server(("", 7))
print()
while True:
    with contextlib.suppress(ConnectionError):
        if (stream := listener.accept()[0]).recv(1):
            break
stream.settimeout(2)
sent, pattern = 0, bytes(range(251)) * 256
with contextlib.suppress(TimeoutError):
    while True:
        sent += stream.send(pattern[sent % 251 :])
print(sent)
"""
    port, clock = lab.port(), tmp_path / "clock"
    place = f"{lab.folder('s')}/7" if unix else ("127.0.0.1", port)
    backend = f"unix:{place}" if unix else f"127.0.0.1:{port}"

    def listens():
        with socket.socket(socket.AF_UNIX if unix else socket.AF_INET) as probe:
            return probe.connect_ex(place) == 0

    words = ["--publish", f"7={backend}", "--", "env", "-i", "/usr/bin/python3", "-uc"]
    process = command(lab, client, "run", *words, server, env=os.environ | jumping(clock))
    process.stdout.readline()
    eventually(listens, "the published port")
    with client.connect(lab.host(network, {7: backend}).address, 7) as stream:
        stream.sendall(b"?")
        sent, got = int(process.stdout.readline()), read_exactly(stream, 1000)
        assert status_as_minutes_pass(process, clock) == 121
        assert command(lab, client, "run", *words, server).stdout.readline() == b"\n"
        eventually(listens, "the next server")
        got += read_all(stream)
        assert len(got) == sent and (bytes(range(251)) * (sent // 251 + 1)).startswith(got)


def test_connect_fails_if_a_local_backend_leaves_its_input_unread(lab, network, client):
    def glance(stream):
        stream.shutdown(socket.SHUT_WR)
        stream.recv(1, socket.MSG_PEEK)
        time.sleep(A_WHILE)

    target = lab.host(network, {7: lab.backend(glance)}).address + ":7"
    process = command(lab, client, "connect", target)
    process.communicate(b"a record", PATIENCE)
    assert process.returncode == 1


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


def test_a_backend_that_reads_only_after_the_end_is_given_it(lab, network, client):
    def count(stream):
        ended = select.poll()
        ended.register(stream, select.POLLRDHUP)
        ended.poll(1000 * PATIENCE)
        stream.sendall(b"%d" % len(read_all(stream)))

    target = lab.host(network, {7: lab.backend(count)}).address + ":7"
    process = command(lab, client, "connect", target)
    assert process.communicate(b"a record", PATIENCE / 2)[0] == b"8" and process.returncode == 0


@pytest.mark.parametrize("ends", ["at once", "after the input"])
def test_connect_fails_if_a_published_server_leaves_its_input_unread(lab, network, client, ends):
    server = """
import contextlib, socket, sys, threading, time
listener = socket.create_server(("127.0.0.1", 25))
print("up", flush=True)
def serve(stream):
    with stream, contextlib.suppress(OSError):
        if sys.argv[1] != "at once":
            stream.recv(1, socket.MSG_PEEK)
            time.sleep(0.1)
        stream.shutdown(socket.SHUT_WR)
        time.sleep(1.5)
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""
    port = lab.port()
    publish = ["--publish", f"25=127.0.0.1:{port}", "--", sys.executable, "-c", server, ends]
    if command(lab, client, "run", *publish).stdout.readline() != b"up\n":
        pytest.skip("this machine allows no namespaces")
    host = lab.host(network, {25: f"127.0.0.1:{port}"})
    eventually(lambda: "error" not in client.ask("check", f"{host.address}:25"), "the port")
    process = command(lab, client, "connect", f"{host.address}:25")
    process.communicate(b"a record", PATIENCE)
    assert process.returncode == 1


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


@pytest.mark.parametrize("greeted", [False, True])
@pytest.mark.parametrize("size", [100, 200_000, 10**6])
def test_run_fails_if_a_greeting_cuts_the_upload_of_a_program_that_has_ended(
    lab, network, client, size, greeted
):
    sizes = queue.Queue()

    def greet_and_store(stream):
        stream.sendall(b"220 hello\n")
        time.sleep(A_WHILE)
        sizes.put(len(read_to_any_end(stream)))

    address = lab.host(network, {25: lab.backend(greet_and_store)}).address
    send = f"""
import socket
with socket.create_connection(("{address}", 25)) as stream:
    if {greeted}:
        stream.recv(1, socket.MSG_PEEK)
    stream.sendall(bytes({size}))
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", send)
    if b"cannot be confined" in process.communicate(timeout=PATIENCE)[1]:
        pytest.skip("this machine allows no namespaces")
    assert process.returncode != 0 or sizes.get(timeout=PATIENCE) == size


# As TLS 1.3 and TLS 1.2 close.
ALERTS = [b"\x17\3\3\0\x13" + b"a" * 19, b"\x15\3\3\0\x1a" + b"a" * 26]
# What a TLS handshake begins with, both ways.
HELLO = b"\x16\3\3"
# The first may also be two bytes of data.
STATUS_IF_UNREAD = {ALERTS[0]: IN_DOUBT, ALERTS[1]: 0}


@pytest.mark.parametrize("farewell", [b"", *ALERTS], ids=["nothing", "1.3", "1.2"])
def test_run_succeeds_if_its_program_gives_up_a_download(lab, network, client, farewell):
    def pour(stream):
        stream.sendall(read_exactly(stream, 100_000)[:3])
        with suppress(ConnectionError):
            while True:
                stream.sendall(bytes(1 << 16))

    address = lab.host(network, {80: lab.backend(pour)}).address
    fetch = f"""
import socket
with socket.create_connection(("{address}", 80)) as stream:
    stream.sendall({HELLO}.ljust(100_000))
    stream.recv(10_000, socket.MSG_WAITALL)
    stream.sendall({farewell})
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", fetch)
    assert process.wait(PATIENCE) == STATUS_IF_UNREAD.get(farewell, 0)


def test_run_succeeds_if_its_program_gives_up_a_download_at_its_first_byte(lab, network, client):
    def begin(stream):
        read_exactly(stream, 100_000)
        stream.sendall(bytes(100))
        with suppress(ConnectionError):
            stream.recv(1)

    address = lab.host(network, {80: lab.backend(begin)}).address
    fetch = f"""
import socket
with socket.create_connection(("{address}", 80)) as stream:
    stream.sendall(bytes(100_000))
    stream.recv(1)
"""
    assert command(lab, client, "run", "--", sys.executable, "-c", fetch).wait(PATIENCE) == 0


def status_after_an_answer(lab, network, client, last, then, ending="close()", first=HELLO):
    """The program asks, reads the answer, writes `last` and ends. `then` is the service's part."""
    listener, target = narrow_listener(lab)
    host = lab.host(network, {7: target})
    script = f"""
import select, socket, struct
stream = socket.create_connection(("{host.address}", 7))
stream.send({first})
stream.recv(3, socket.MSG_WAITALL)
input()
stream.sendall({last})
abort = lambda: stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
close = lambda: None
def wait_for_the_end():
    print()
    select.select([stream], [], [])
{ending}
stream.close()
print()
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script, bufsize=0)
    with listener.accept()[0] as stream:
        stream.sendall(read_exactly(stream, len(first))[-3:])
        process.stdin.write(b"\n")
        process.stdout.readline()
        then(stream, host)
    return process.wait(PATIENCE)


def hang_up_unread(stream, _):
    stream.recv(1, socket.MSG_PEEK)
    time.sleep(0.5)


@pytest.mark.parametrize("ending", ["close()", "abort()"])
@pytest.mark.parametrize("last", [b"a record", b"a record" + ALERTS[0]], ids=["plain", "tls"])
def test_run_fails_if_a_service_leaves_its_last_message_unread(lab, network, client, last, ending):
    assert status_after_an_answer(lab, network, client, last, hang_up_unread, ending) == 1


def test_run_is_in_doubt_if_a_last_tls_record_of_two_bytes_is_left_unread(lab, network, client):
    """In TLS 1.3 it has the header and the length of an alert."""
    status = status_after_an_answer(lab, network, client, ALERTS[0], hang_up_unread)
    assert status == IN_DOUBT


@pytest.mark.parametrize("alert", ALERTS, ids=["1.3", "1.2"])
def test_without_tls_no_last_bytes_pass_for_an_alert(lab, network, client, alert):
    assert status_after_an_answer(lab, network, client, alert, hang_up_unread, first=b"GET") == 1


def test_tls_may_follow_plain_bytes_at_once(lab, network, client):
    first = b"plain" + HELLO
    assert status_after_an_answer(lab, network, client, ALERTS[1], hang_up_unread, first=first) == 0


def status_after_a_late_close(lab, network, client, read):
    """The program writes `read`, which the service reads, and a record of two bytes, which it does
    not. The program closes only once that has reached the service."""
    listener, target = narrow_listener(lab)
    script = f"""
import socket
with socket.create_connection(("{lab.host(network, {7: target}).address}", 7)) as stream:
    stream.send({HELLO})
    stream.recv(3, socket.MSG_WAITALL)
    stream.sendall({read + ALERTS[0]})
    input()
print()
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script, bufsize=0)
    with listener.accept()[0] as stream:
        stream.sendall(read_exactly(stream, 3))
        assert read_exactly(stream, len(read)) == read
        stream.recv(1, socket.MSG_PEEK)
        process.stdin.write(b"\n")
        process.stdout.readline()
        hang_up_unread(stream, None)
    return process.wait(PATIENCE)


def test_a_two_byte_record_that_is_not_read_is_in_doubt(lab, network, client):
    assert status_after_a_late_close(lab, network, client, b"") == IN_DOUBT


def test_run_is_in_doubt_if_its_program_gives_up_waiting_for_an_alert(lab, network, client):
    """As Python's `unwrap` does at its timeout."""
    status = status_after_a_late_close(lab, network, client, b"QUIT")
    assert status == IN_DOUBT


@pytest.mark.parametrize("alert", ALERTS, ids=["1.3", "1.2"])
def test_run_logs_no_cut_when_only_an_alert_meets_a_close(lab, network, client, alert):
    address = lab.host(network, {7: lab.backend(lambda s: s.sendall(s.recv(3)))}).address
    script = f"""
import socket
with socket.create_connection(("{address}", 7)) as stream:
    stream.send({HELLO})
    stream.recv(4, socket.MSG_WAITALL)
    stream.send({alert})
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", script)
    lines = process.communicate(timeout=PATIENCE)[1].splitlines()
    assert process.returncode == STATUS_IF_UNREAD[alert]
    said = [b"TLS record", b"the program succeeded"] if process.returncode else []
    assert len(lines) == len(said) and all(words in line for words, line in zip(said, lines))


def test_run_fails_if_the_host_goes_before_its_last_message_is_read(lab, network, client):
    def stop(_, host):
        host.kill()
        host.start()

    assert status_after_an_answer(lab, network, client, b"a record", stop) == 1


@pytest.mark.parametrize("ending", ["close()", "abort()", "wait_for_the_end()"])
@pytest.mark.parametrize("alert", ALERTS, ids=["1.3", "1.2"])
def test_run_succeeds_if_a_service_hangs_up_before_the_alert(lab, network, client, alert, ending):
    """As PostgreSQL does."""

    def take_quit(stream, _):
        stream.recv(1, socket.MSG_PEEK)
        time.sleep(0.5)
        assert read_exactly(stream, 4) == b"QUIT"

    status = status_after_an_answer(lab, network, client, b"QUIT" + alert, take_quit, ending)
    assert status == STATUS_IF_UNREAD[alert]


@pytest.mark.parametrize("ending", ["close()", "abort()", "wait_for_the_end()"])
def test_run_succeeds_if_a_service_reads_the_alert(lab, network, client, ending):
    last = b"QUIT" + ALERTS[0]

    def take_all(stream, _):
        assert read_exactly(stream, len(last)) == last

    assert status_after_an_answer(lab, network, client, last, take_all, ending) == 0


@pytest.mark.parametrize("alert", ALERTS, ids=["1.3", "1.2"])
def test_run_does_not_wait_for_a_service_to_read_the_alert(lab, network, client, alert):
    def take_quit_and_stay(stream, _):
        assert read_exactly(lab.enter_context(stream.dup()), 4) == b"QUIT"

    status = status_after_an_answer(lab, network, client, b"QUIT" + alert, take_quit_and_stay)
    assert status == STATUS_IF_UNREAD[alert]


@pytest.mark.parametrize("last", [b"QUIT", b"QUIT" + ALERTS[0]], ids=["plain", "tls"])
def test_a_service_gets_all_that_precedes_a_programs_reset(lab, network, client, last):
    def take_all_late(stream, _):
        time.sleep(A_WHILE)
        assert read_exactly(stream, len(last)) == last
        with pytest.raises(ConnectionResetError):
            stream.recv(1)

    assert status_after_an_answer(lab, network, client, last, take_all_late, "abort()") == 0


def test_run_tells_of_bytes_that_its_programs_abort_dropped(lab, network, client):
    listener, target = narrow_listener(lab)
    script = f"""
import contextlib, socket, struct
stream, sent = socket.create_connection(("{lab.host(network, {7: target}).address}", 7)), 0
stream.recv(1)
stream.settimeout(1)
with contextlib.suppress(TimeoutError):
    while True:
        sent += stream.send(bytes(65536))
stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
stream.close()
print(sent)
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script)
    with listener.accept()[0] as stream:
        stream.sendall(b"!")
        sent = int(process.stdout.readline())
        arrived = len(read_to_any_end(stream))
    status = process.wait(PATIENCE)
    assert arrived == sent or status != 0


@known_issue
def test_run_tells_of_a_corked_write_that_its_programs_abort_dropped(lab, network, client):
    def read_what_came(stream, _):
        arrived.extend(read_to_any_end(stream))

    arrived = bytearray()
    ending = "stream.send(b'!', socket.MSG_MORE); abort()"
    status = status_after_an_answer(lab, network, client, b"QUIT", read_what_came, ending)
    assert arrived.startswith(b"QUIT")
    with promised():
        assert status != 0


def test_run_is_in_doubt_if_a_service_reads_its_last_message_and_resets(lab, network, client):
    def take_and_reset(stream, host):
        stream.recv(1, socket.MSG_PEEK)
        time.sleep(0.5)
        host.pause()
        assert read_exactly(stream, 4) == b"QUIT"
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        stream.close()
        host.resume()

    status = status_after_an_answer(lab, network, client, b"QUIT", take_and_reset)
    assert status == IN_DOUBT


def test_what_only_looks_like_an_alert_is_passed_on(lab, network, client):
    address = lab.host(network, {7: lab.backend(echo)}).address
    script = f"""
import socket
with socket.create_connection(("{address}", 7)) as stream:
    for text in [{HELLO}, {ALERTS[0]}, b"before" + {ALERTS[1]}]:
        stream.sendall(text)
        assert stream.recv(len(text), socket.MSG_WAITALL) == text
"""
    assert command(lab, client, "run", "--", sys.executable, "-c", script).wait(PATIENCE) == 0


def test_run_fails_if_its_programs_kernel_drops_what_it_had_not_sent(lab, network, client):
    """All that `run` is given arrives."""
    heard = queue.Queue()

    def greet_and_store(stream):
        stream.sendall(b"220 hello\n")
        heard.put(read_to_any_end(stream))

    address = lab.host(network, {25: lab.backend(greet_and_store)}).address
    script = f"""
import socket
with socket.create_connection(("{address}", 25)) as stream:
    stream.sendall(b"sent")
    stream.recv(1, socket.MSG_PEEK)
    stream.send(b"held", socket.MSG_MORE)
"""
    status = command(lab, client, "run", "--", sys.executable, "-c", script).wait(PATIENCE)
    assert (status, heard.get(timeout=PATIENCE)) in [(1, b"sent"), (0, b"sentheld")]


@pytest.mark.parametrize("closed", [True, False])
@pytest.mark.parametrize("stopped", [False, True])
def test_a_loss_before_the_programs_end_is_never_a_success(lab, network, client, closed, stopped):
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    script = f"""
import os, signal, socket
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
stream = socket.create_connection(("{address}", 7))
stream.sendall(b"a record")
if {closed}:
    stream.close()
print()
input()
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script)
    with listener.accept()[0] as stream:
        process.stdout.readline()
        hang_up_unread(stream, None)
    assert b"was cut" in process.stderr.readline()
    if stopped:
        process.terminate()
        process.wait(PATIENCE)
    else:
        process.communicate(b"\n", PATIENCE)
    assert process.returncode == (1 if closed and not stopped else IN_DOUBT)


@pytest.mark.parametrize("reads", [True, False])
def test_run_waits_for_an_upload_whose_socket_a_child_holds(lab, network, client, tmp_path, reads):
    listener, target = narrow_listener(lab)
    address, clock = lab.host(network, {7: target}).address, tmp_path / "clock"
    script = f"exec 3<>/dev/tcp/{address}/7; sleep 999 >&- & head -c 60000 /dev/zero >&3; echo"
    words = ["--", "env", "-i", "bash", "-c", script]
    process = command(lab, client, "run", *words, env=os.environ | jumping(clock))
    with listener.accept()[0] as stream:
        process.stdout.readline()
        stream.recv(1, socket.MSG_PEEK)
        time.sleep(A_WHILE)
        clock.write_text("+600")
        time.sleep(2 * A_WHILE)
        assert process.poll() is None
        if reads:
            read_exactly(stream, 60_000)
            for minutes in range(12, 200, 2):
                with suppress(subprocess.TimeoutExpired):
                    process.wait(A_WHILE)
                    break
                clock.write_text(f"+{60 * minutes}")
    assert process.wait(PATIENCE) == (0 if reads else 1)


@pytest.mark.parametrize("half_closes", [False, True])
def test_run_ends_though_a_child_reads_no_download(lab, network, client, tmp_path, half_closes):
    def pour(stream):
        read_exactly(stream, 3)
        with suppress(ConnectionError):
            while True:
                stream.sendall(bytes(1 << 16))

    address, clock = lab.host(network, {7: lab.backend(pour)}).address, tmp_path / "clock"
    script = f"""
import os, socket, time
stream = socket.create_connection(("{address}", 7))
stream.sendall(b"GET")
stream.recv(1)
time.sleep({A_WHILE})
if {half_closes}:
    stream.shutdown(socket.SHUT_WR)
if os.fork() == 0:
    time.sleep(999)
print()
"""
    words = ["--", "env", "-i", "/usr/bin/python3", "-uc", script]
    process = command(lab, client, "run", *words, env=os.environ | jumping(clock))
    process.stdout.readline()
    # In steps that leave the receipt time to come, once the download is dropped.
    for seconds in range(10, 400, 10):
        clock.write_text(f"+{seconds}")
        with suppress(subprocess.TimeoutExpired):
            process.wait(A_WHILE)
            break
    assert process.poll() == 0


@pytest.mark.parametrize(
    "last, status", [(b"a record", 1), *STATUS_IF_UNREAD.items()], ids=["data", "1.3", "1.2"]
)
def test_a_services_end_does_not_tell_a_program_of_a_loss(lab, network, client, last, status):
    address = lab.host(network, {7: lab.backend(lambda s: s.sendall(s.recv(3)))}).address
    script = f"""
import select, socket
stream = socket.create_connection(("{address}", 7))
stream.send({HELLO})
stream.recv(4, socket.MSG_WAITALL)
stream.send({last})
broken = select.poll()
broken.register(stream, 0)
broken.poll(3000)
assert stream.recv(1) == b""
print("unaware")
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", script)
    assert (process.communicate(timeout=PATIENCE)[0], process.returncode) == (b"unaware\n", status)


def status_after_a_close(lab, network, client, lost, again):
    """Each of `lost` meets the service's close. A new connection then sends `again`."""
    address = lab.host(network, {7: lab.backend(lambda s: s.recv(99) and s.sendall(b"!"))}).address
    script = f"""
import socket
for request in {lost}:
    with socket.create_connection(("{address}", 7)) as stream:
        stream.send(b"first")
        assert stream.recv(2, socket.MSG_WAITALL) == b"!"
        stream.send(request)
with socket.create_connection(("{address}", 7)) as stream:
    stream.send({again})
    print(stream.recv(1))
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", script)
    assert process.communicate(timeout=PATIENCE)[0] == b"b'!'\n"
    return process.returncode


def test_run_is_in_doubt_if_its_program_repeats_a_request_that_met_a_close(lab, network, client):
    status = status_after_a_close(lab, network, client, [b"GET"], b"GET")
    assert status == IN_DOUBT


@pytest.mark.parametrize("lost, again", [([b"GET"], b"PUT"), ([b"INCR"] * 3, b"INCR")])
def test_a_later_request_does_not_make_up_for_lost_ones(lab, network, client, lost, again):
    assert status_after_a_close(lab, network, client, lost, again) == 1


def status_after_a_retry(lab, network, client, lost, again, pooled):
    def answer(stream):
        with stream.makefile("rb") as lines:
            for line in lines:
                stream.sendall(b"!")
                if line == b"last\n":
                    stream.shutdown(socket.SHUT_WR)
                    eventually(lambda: stream.recv(99, socket.MSG_PEEK).endswith(b"\n"))
                    return

    address = lab.host(network, {7: lab.backend(answer)}).address
    script = f"""
import socket, time
dial = lambda: socket.create_connection(("{address}", 7))
def ask(stream, *pieces):
    for piece in pieces:
        time.sleep(0.3)
        stream.send(piece)
    return stream.recv(1)
pool = {pooled} and dial()
assert not pool or ask(pool, b"hello\\n")
with dial() as stream:
    assert ask(stream, b"last\\n") and not ask(stream) and not ask(stream, *{lost})
print(ask(pool or dial(), *{again}))
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", script)
    output, errors = process.communicate(timeout=PATIENCE)
    assert output == b"b'!'\n"
    assert (b"if it was a retry" in errors) == (process.returncode == IN_DOUBT)
    return process.returncode


@pytest.mark.parametrize(
    "lost, again, pooled, status",
    [
        ([b"PUT a\n"], [b"PUT ", b"a\n"], False, IN_DOUBT),
        ([b"PUT ", b"a\n"], [b"PUT a\n"], False, IN_DOUBT),
        ([b"PUT a\n"], [b"PUT a\n"], True, IN_DOUBT),
        ([b"PUT ", b"a\n"], [b"PUT ", b"b\n"], False, 1),
        ([b"\x17\x03sealed\n"], [b"\x17\x03SEALED\n"], True, IN_DOUBT),
        ([b"\x17\x03sealed\n"], [b"\x17\x03another\n"], True, 1),
    ],
    ids=["split", "joined", "pooled", "other-body", "tls-pooled", "tls-other-size"],
)
def test_a_retry_is_known_by_its_bytes(lab, network, client, lost, again, pooled, status):
    assert status_after_a_retry(lab, network, client, lost, again, pooled) == status


@known_issue
def test_a_shorter_tls_retry_on_an_open_connection_is_a_doubt(lab, network, client):
    """As HTTP/2's is, if that connection has compressed its headers before."""
    lost, again = [b"\x17\x03sealed\n"], [b"\x17\x03less\n"]
    status = status_after_a_retry(lab, network, client, lost, again, pooled=True)
    with promised():
        assert status == IN_DOUBT


def test_a_services_end_does_not_hold_up_an_upload(lab, network, client):
    """The backend reads nothing until a whole record is there."""
    listener, target = narrow_listener(lab)
    script = f"""
import socket, time
with socket.create_connection(("{lab.host(network, {7: target}).address}", 7)) as stream:
    stream.send(b"head")
    stream.recv(1)
    time.sleep({A_WHILE})
    stream.send(b"tail")
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", script)
    with listener.accept()[0] as stream:
        stream.recv(1, socket.MSG_PEEK)
        stream.shutdown(socket.SHUT_WR)
        eventually(lambda: stream.recv(9, socket.MSG_PEEK) == b"headtail", "the whole record")
        assert read_all(stream) == b"headtail"
    assert process.wait(PATIENCE) == 0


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


def test_other_closes_do_not_cost_a_late_reader_its_receipt(lab, network, client):
    listener, target = narrow_listener(lab)
    host = lab.host(network, {7: target})
    process = command(lab, client, "connect", f"{host.address}:7")
    with listener.accept()[0] as stream:
        with process.stdin:
            process.stdin.write(b"a record")
        ended = select.poll()
        ended.register(stream, select.POLLRDHUP)
        assert ended.poll(1000 * PATIENCE)
        stream.shutdown(socket.SHUT_WR)
        host.pause()
        for _ in range(20_000):
            socket.socket().close()
        host.resume()
        time.sleep(A_WHILE)
        assert read_all(stream) == b"a record"
    assert process.wait(PATIENCE) == 0


def test_connect_ends_though_a_late_backend_keeps_its_socket(lab, network, client):
    listener, target = narrow_listener(lab)
    host = lab.host(network, {7: target})
    process = command(lab, client, "connect", f"{host.address}:7")
    with listener.accept()[0] as stream:
        with process.stdin:
            process.stdin.write(b"a record")
        ended = select.poll()
        ended.register(stream, select.POLLRDHUP)
        assert ended.poll(1000 * PATIENCE)
        host.pause()
        assert read_all(stream) == b"a record"
        stream.shutdown(socket.SHUT_WR)
        host.resume()
        assert process.wait(PATIENCE) == IN_DOUBT


def test_run_succeeds_if_the_host_of_an_answered_and_closed_connection_goes(lab, network, client):
    host = lab.host(network, {7: lab.backend(lambda stream: stream.sendall(stream.recv(1)))})
    script = f"""
import socket
stream = socket.create_connection(("{host.address}", 7))
stream.send(b"1")
print(stream.recv(2, socket.MSG_WAITALL))
input()
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script)
    assert process.stdout.readline() == b"b'1'\n"
    time.sleep(A_WHILE)
    host.stop()
    select.select([process.stderr], [], [], 2 * A_WHILE)
    process.communicate(b"\n", PATIENCE)
    assert process.returncode == 0


def test_run_ends_if_its_program_fails_and_a_backend_never_reads(lab, network, client, tmp_path):
    listener, target = narrow_listener(lab)
    address, clock = lab.host(network, {7: target}).address, tmp_path / "clock"
    words = ["--", "env", "-i", "/usr/bin/python3", "-uc", SEND_AND_END + "; sys.exit(28)"]
    process = command(lab, client, "run", *words, address, 8, env=os.environ | jumping(clock))
    with listener.accept()[0]:
        process.stdout.readline()
        for minutes in range(2, 60, 2):
            with suppress(subprocess.TimeoutExpired):
                process.wait(A_WHILE)
                break
            clock.write_text(f"+{60 * minutes}")
        assert process.poll() == 28
    assert b"not all that it sent" in process.stderr.read()


def test_a_tls_record_of_two_bytes_passes_a_paused_download(lab, network, client):
    listener, target = narrow_listener(lab)
    script = f"""
import socket
stream = socket.create_connection(("{lab.host(network, {7: target}).address}", 7))
stream.sendall({HELLO})
input()
stream.sendall({ALERTS[0]})
print()
input()
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script, bufsize=0)
    with listener.accept()[0] as stream:
        stream.sendall(read_exactly(stream, 3))
        stream.settimeout(A_WHILE)
        with suppress(TimeoutError):
            while True:
                stream.send(bytes(1 << 16))
        process.stdin.write(b"\n")
        process.stdout.readline()
        stream.settimeout(PATIENCE)
        assert read_exactly(stream, len(ALERTS[0])) == ALERTS[0]


def test_a_greeting_puts_no_time_limit_on_an_upload(lab, network, client, tmp_path):
    listener, target = narrow_listener(lab)
    address, clock = lab.host(network, {7: target}).address, tmp_path / "clock"
    words = ["--", "env", "-i", "/usr/bin/python3", "-uc", SEND_AND_END, address, 20_000]
    process = command(lab, client, "run", *words, env=os.environ | jumping(clock))
    with listener.accept()[0] as stream:
        process.stdout.readline()
        time.sleep(A_WHILE)
        stream.sendall(b"220 hello\n")
        time.sleep(A_WHILE)
        clock.write_text("+600")
        time.sleep(2 * A_WHILE)
        assert len(read_exactly(stream, 20_000)) == 20_000
        assert process.wait(PATIENCE) == 0


def test_a_probe_that_writes_nothing_loses_nothing(lab, network, client):
    address = lab.host(network, {7: lab.backend(echo)}).address
    script = f"""
import socket, struct
for _ in range(50):
    with socket.create_connection(("{address}", 7)) as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
"""
    assert command(lab, client, "run", "--", sys.executable, "-c", script).wait(PATIENCE) == 0


def test_an_upload_outlasts_a_pause_after_its_program_has_closed(lab, network, client):
    """TCP_RTO_MAX_MS makes the kernel give up after seconds, and not minutes."""
    listener, target = narrow_listener(lab)
    try:
        listener.setsockopt(socket.IPPROTO_TCP, 44, 1000)
    except OSError:
        pytest.skip("this kernel has no TCP_RTO_MAX_MS")
    script = f"""
import contextlib, socket
stream, size = socket.create_connection(("{lab.host(network, {7: target}).address}", 7), 1), 0
stream.setsockopt(socket.IPPROTO_TCP, 44, 1000)
with contextlib.suppress(TimeoutError):
    while True:
        size += stream.send(bytes(1 << 16))
print(size)
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script)
    with listener.accept()[0] as stream:
        size = int(process.stdout.readline())
        time.sleep(3 * A_WHILE)
        assert len(read_all(stream)) == size
    assert process.wait(PATIENCE) == 0


def test_a_half_closed_connection_inside_run_outlasts_a_quiet_minute(lab, network, client):
    """The kernel's tracking of connections has a clock of its own."""
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    script = f"""
import socket
asking = socket.create_connection(("{address}", 7), {PATIENCE})
asking.shutdown(socket.SHUT_WR)
input()
idle = socket.create_connection(("{address}", 7))
print(idle.recv(1), asking.recv(1))
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script, bufsize=0)
    with listener.accept()[0] as asking:
        process.stdin.write(b"\n")
        with listener.accept()[0] as idle:
            idle.shutdown(socket.SHUT_WR)
            time.sleep(63)
            asking.sendall(b"!")
            assert process.stdout.readline() == b"b'' b'!'\n"
            idle.settimeout(PATIENCE)
            assert idle.recv(1) == b""


def status_of_a_crossed_upload(lab, network, client, first, reads=False):
    """The service has read none of the upload, and speaks when all of it has left the program."""
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    script = f"""
import socket
with socket.create_connection(("{address}", 7)) as stream:
    stream.sendall({first})
    stream.recv({len(first)})
    stream.sendall(bytes(200_000))
    print()
    stream.recv(1, socket.MSG_PEEK)
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script)
    with listener.accept()[0] as stream:
        stream.sendall(read_exactly(stream, len(first)))
        process.stdout.readline()
        time.sleep(A_WHILE)
        stream.sendall(b"220 hello\n")
        time.sleep(A_WHILE)
        if reads:
            read_exactly(stream, 200_000)
            return process.wait(PATIENCE)
    return process.wait(PATIENCE)


def test_run_fails_if_a_late_greeting_cuts_an_upload(lab, network, client):
    assert status_of_a_crossed_upload(lab, network, client, b"") == 1


def test_run_fails_if_a_second_answer_cuts_an_upload(lab, network, client):
    assert status_of_a_crossed_upload(lab, network, client, b"?") == 1


def test_an_upload_that_an_answer_crosses_is_still_delivered(lab, network, client):
    assert status_of_a_crossed_upload(lab, network, client, b"?", reads=True) == 0


@pytest.mark.parametrize("then", ["leaves the rest", "signs off"])
def test_run_succeeds_if_its_program_has_read_a_short_answer(lab, network, client, then):
    listener, target = narrow_listener(lab)
    address = lab.host(network, {7: target}).address
    script = f"""
import socket
with socket.create_connection(("{address}", 7)) as stream:
    stream.sendall(bytes(100_000))
    stream.recv(1)
    print()
    stream.send(b"QUIT") if "{then}" == "signs off" else stream.recv(1, socket.MSG_PEEK)
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script)
    with listener.accept()[0] as stream:
        read_exactly(stream, 100_000)
        stream.sendall(b"OK" if then == "signs off" else b"!")
        process.stdout.readline()
        if then == "leaves the rest":
            stream.sendall(b"stored")
        else:
            assert read_exactly(stream, 4) == b"QUIT"
        assert process.wait(PATIENCE) == 0


def test_a_published_server_that_writes_steadily_hears_its_visitor(lab, client, tmp_path):
    """On the slowed clock of `run`, the server never pauses for a millisecond."""
    server = """
import select, socket
listener = socket.create_server(("", 7))
print()
stream = listener.accept()[0]
stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
while True:
    stream.send(stream.recv(1) if select.select([stream], [], [], 0.0002)[0] else b".")
"""
    port, clock = lab.port(), tmp_path / "clock"
    settings = os.environ | jumping(clock)
    clock.write_text("+0 x0.05")
    words = ["--publish", f"7=127.0.0.1:{port}", "--", "env", "-i", "/usr/bin/python3", "-uc"]
    command(lab, client, "run", *words, server, env=settings).stdout.readline()
    with socket.socket() as host:
        eventually(lambda: host.connect_ex(("127.0.0.1", port)) == 0, "the published port")
        host.settimeout(PATIENCE)
        deadline = time.monotonic() + PATIENCE / 4
        for _ in range(30):
            host.sendall(b"!")
            while b"!" not in host.recv(1 << 16):
                assert time.monotonic() < deadline


def test_a_published_server_that_does_not_read_hears_of_a_reset(lab, client):
    server = """
import select, socket
listener = socket.create_server(("", 7))
print()
stream = listener.accept()[0]
stream.sendall(stream.recv(1, socket.MSG_PEEK))
broken = select.poll()
broken.register(stream, 0)
broken.poll()
"""
    place = ("127.0.0.1", lab.port())
    words = ["--publish", f"7=127.0.0.1:{place[1]}", "--", sys.executable, "-uc", server]
    process = command(lab, client, "run", *words)
    process.stdout.readline()
    with socket.socket() as host:
        eventually(lambda: host.connect_ex(place) == 0, "the published port")
        host.sendall(b"!")
        host.recv(1, socket.MSG_PEEK)
    assert process.wait(PATIENCE) == 0


def before_setsockopt(folder, statements):
    """A library to preload, which runs that C ahead of each call."""
    source = f"""
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int fd, int level, int name, const void* value, socklen_t size) {{
  {statements}
  return syscall(SYS_setsockopt, fd, level, name, value, size);
}}
"""
    library = folder / "setsockopt.so"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(build, input=source, text=True, check=True)
    return library


# net.core.rmem_max belongs to the whole machine, so this stands in for its usual value.
SMALL_BUFFERS = """
  static const int most = %d;
  if (level == SOL_SOCKET && name == SO_RCVBUF && *(const int*)value > most) value = &most;
"""


@pytest.mark.parametrize("room, status", [(212_992, 0), (1, IN_DOUBT)])
def test_a_burst_of_closes_during_a_stall_is_no_loss(lab, network, client, tmp_path, room, status):
    """Each closes with its answer unread, so only the kernel's notice shows that it sent all."""
    library = before_setsockopt(tmp_path, SMALL_BUFFERS % room)
    address = lab.host(network, {7: lab.backend(echo)}).address
    script = f"""
import socket
streams = []
for _ in range(900):
    streams.append(socket.create_connection(("{address}", 7)))
    streams[-1].send(b"?")
    streams[-1].recv(1, socket.MSG_PEEK)
print()
input()
for stream in streams:
    stream.close()
print()
"""
    words = ["--", "env", "-i", "/usr/bin/python3", "-uc", script]
    process = command(lab, client, "run", *words, env=os.environ | {"LD_PRELOAD": str(library)})
    process.stdout.readline()
    process.send_signal(signal.SIGSTOP)
    process.stdin.write(b"\n")
    process.stdin.flush()
    process.stdout.readline()
    time.sleep(A_WHILE)
    process.send_signal(signal.SIGCONT)
    assert process.wait(PATIENCE) == status


def host_of_published(lab, network, client, server, unix):
    folder = lab.enter_context(tempfile.TemporaryDirectory())
    place = f"{folder}/socket" if unix else ("127.0.0.1", lab.port())
    outside = f"unix:{place}" if unix else f"127.0.0.1:{place[1]}"
    words = ["--publish", f"7={outside}", "--", sys.executable, "-uc", server]
    command(lab, client, "run", *words).stdout.readline()
    with socket.socket(socket.AF_UNIX if unix else socket.AF_INET) as first:
        eventually(lambda: first.connect_ex(place) == 0, "the published port")
    return lab.host(network, {7: outside})


@pytest.mark.parametrize("unix", [False, True])
def test_a_published_port_passes_a_doubt_on(lab, network, client, unix):
    """The server ends both ways with its input unread, and keeps its socket."""
    server = """
import contextlib, select, socket
listener, kept = socket.create_server(("", 7)), []
print()
while True:
    kept.append(listener.accept()[0])
    ended = select.poll()
    ended.register(kept[-1], select.POLLRDHUP)
    ended.poll()
    with contextlib.suppress(OSError):
        kept[-1].shutdown(socket.SHUT_WR)
"""
    host = host_of_published(lab, network, client, server, unix)
    process = command(lab, client, "connect", f"{host.address}:7")
    process.communicate(b"a record", PATIENCE)
    assert process.returncode == IN_DOUBT


@known_issue
def test_a_read_and_a_reset_are_no_loss_behind_a_published_unix_socket(lab, network, client):
    server = """
import contextlib, socket, struct, time
listener = socket.create_server(("", 7))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
print()
while True:
    with listener.accept()[0] as stream, contextlib.suppress(OSError):
        if stream.recv(1, socket.MSG_PEEK):
            time.sleep(0.4)
            stream.recv(8)
"""
    host = host_of_published(lab, network, client, server, unix=True)
    program = [sys.executable, "-c", SEND_AND_END, host.address, 8]
    status = command(lab, client, "run", "--", *program).wait(PATIENCE)
    with promised():
        assert status in (0, IN_DOUBT)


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


def test_stray_bytes_after_a_request_do_not_cut_a_shared_file(lab, network, client, tmp_path):
    (tmp_path / "a").write_bytes(TAIL)
    share, address = drops.start(lab, network, tmp_path, "share", "a")
    process = command(lab, client, "connect", f"{address}:80", bufsize=0)
    process.stdin.write(b"GET /a HTTP/1.1\r\n\r\n")
    assert process.stdout.read().endswith(TAIL)
    process.communicate(b"\r\n", PATIENCE)
    assert process.returncode == IN_DOUBT
    eventually(lambda: "sent" in share.log.read_text(), "the log of the download")
