"""Bytes, ends and receipts pass through `run --publish` as they are."""

import errno
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import suppress

import pytest
from harness import PATIENCE, eventually, read_all, read_exactly
from harness.clocks import jumping
from harness.delivery import A_WHILE, IN_DOUBT, PAST_THE_END, SEND_AND_END, TAIL, command
from harness.delivery import narrow_socket
from harness.known import known_issue, promised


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
def test_a_slow_reader_gets_all_from_an_ended_server_with_no_client(lab, network, tmp_path):
    client, port, clock = lab.client(network), lab.port(), tmp_path / "clock"
    words = ["--publish", f"7=127.0.0.1:{port}", "--", "env", "-i", "/usr/bin/python3", "-uc"]
    process = command(lab, client, "run", *words, ANSWER_AND_END, env=os.environ | jumping(clock))
    process.stdout.readline()
    stream = narrow_socket(lab)
    eventually(lambda: stream.connect_ex(("127.0.0.1", port)) == 0, "the published port")
    got = read_exactly(stream, 1000)
    client.stop()
    status_as_minutes_pass(process, clock)
    with suppress(ConnectionResetError):
        got += read_all(stream)
    with promised():
        assert len(got) == 1_000_000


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
    assert status_as_minutes_pass(process, clock) == 121
    with pytest.raises(ConnectionResetError):
        while block := stream.recv(1 << 16):
            got += len(block)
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


def test_a_second_run_is_refused_a_port_before_the_first_ones_program_listens(lab, client):
    words = "run", "--publish", f"7=127.0.0.1:{lab.port()}", "--"
    command(lab, client, *words, "sh", "-c", "echo; read end").stdout.readline()
    second = command(lab, client, *words, "true")
    assert second.wait(PATIENCE) == 1 and b"in use" in second.stderr.read()


def test_a_published_port_never_listens_if_its_program_does_not(lab, client):
    place = ("127.0.0.1", lab.port())
    for _ in range(20):
        process = command(lab, client, "run", "--publish", f"7=127.0.0.1:{place[1]}", "--", "true")
        while process.poll() is None:
            with socket.socket() as host:
                assert host.connect_ex(place) == errno.ECONNREFUSED
        assert process.returncode == 0


def test_a_server_on_the_first_address_of_localhost_is_published(lab, client):
    """As Node.js listens."""
    server = """
import socket
family, *_, address = socket.getaddrinfo("localhost", 7, type=socket.SOCK_STREAM)[0]
listener = socket.create_server(address, family=family)
print()
while True:
    listener.accept()[0].sendall(b"!")
"""
    place = ("127.0.0.1", lab.port())
    words = ["--publish", f"7=127.0.0.1:{place[1]}", "--", sys.executable, "-uc", server]
    command(lab, client, "run", *words).stdout.readline()
    host = narrow_socket(lab)
    eventually(lambda: host.connect_ex(place) == 0, "the published port")
    assert host.recv(1) == b"!"


@pytest.mark.parametrize(
    "listens, callers",
    [
        ("::1", ["2002:6441:203::1", "2002:6441:204::1"]),
        ("127.0.0.1 ::1", ["100.65.2.3", "100.65.2.4"]),
    ],
    ids=["ipv6", "both"],
)
def test_a_server_on_ipv6_loopback_is_published_to_callers_who_are_not_local(
    lab, client, listens, callers
):
    server = """
import select, socket, sys
listeners = [
    socket.create_server((each, 7), family=socket.AF_INET6 if ":" in each else socket.AF_INET)
    for each in sys.argv[1:]
]
print()
while True:
    stream, caller = select.select(listeners, [], [])[0][0].accept()
    with stream:
        stream.sendall(stream.recv(1) + caller[0].encode())
"""
    place = ("127.0.0.1", lab.port())
    words = ["--publish", f"7=127.0.0.1:{place[1]}", "--", sys.executable, "-uc", server]
    command(lab, client, "run", *words, *listens.split()).stdout.readline()
    for session, caller in zip(["127.1.2.3", "127.1.2.4"], callers):
        host = lab.enter_context(socket.socket())
        host.bind((session, 0))
        eventually(lambda: host.connect_ex(place) == 0, "the published port")
        host.settimeout(PATIENCE)
        host.sendall(b"?")
        assert read_all(host).decode() == "?" + caller


DEFERRING = """
import socket, sys, time
def overflows():
    rows = [line.split() for line in open("/proc/net/netstat")]
    names, counts = (row for row in rows if row[0] == "TcpExt:")
    return int(counts[names.index("ListenOverflows")])
listener = socket.socket()
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 600)
listener.bind(("", 7))
listener.listen(int(sys.argv[1]))
print()
"""


def test_visitors_who_have_spoken_take_turns_at_a_server_that_defers_accepts(lab, client):
    """Its backlog has one place. Whoever its kernel drops waits for TCP to try again."""
    server = DEFERRING + """
for _ in range(61):
    with listener.accept()[0] as stream:
        stream.recv(1)
    time.sleep(0.02)
print(overflows())
"""
    place = ("127.0.0.1", lab.port())
    words = ["--publish", f"7=127.0.0.1:{place[1]}", "--", sys.executable, "-uc", server, 0]
    process = command(lab, client, "run", *words)
    process.stdout.readline()
    first = narrow_socket(lab)
    eventually(lambda: first.connect_ex(place) == 0, "the published port")
    first.sendall(b"?")
    assert read_all(first) == b""
    lab.callback(process.send_signal, signal.SIGCONT)
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    for _ in range(60):
        lab.enter_context(socket.create_connection(place, PATIENCE)).sendall(b"?")
    process.send_signal(signal.SIGCONT)
    # A busy kernel can put off a packet until `run` has looked for room.
    assert int(process.stdout.readline()) < 5


def test_a_crowd_does_not_overflow_a_published_server_that_defers_accepts(lab, client):
    """Those whom its kernel drops wait for TCP to try again, at ever longer gaps."""
    server = DEFERRING + """
input()
for _ in range(30):
    if not overflows():
        listener.accept()[0].recv(1)
print(overflows())
"""
    place = ("127.0.0.1", lab.port())
    words = ["--publish", f"7=127.0.0.1:{place[1]}", "--", sys.executable, "-uc", server, 5]
    process = command(lab, client, "run", *words)
    process.stdout.readline()
    crowd = [narrow_socket(lab) for _ in range(30)]
    for visitor in crowd:
        eventually(lambda: visitor.connect_ex(place) == 0, "the published port")
    time.sleep(A_WHILE)  # For `run` to dial as many as it will.
    for visitor in crowd:
        visitor.sendall(b"?")
    time.sleep(A_WHILE)  # And to pass that on.
    assert int(process.communicate(b"\n", PATIENCE)[0]) == 0


def test_one_stuck_worker_of_a_published_server_holds_up_only_its_own_backlog(lab, client):
    server = """
import socket
stuck, well = (socket.create_server(("", 7), backlog=1, reuse_port=True) for _ in range(2))
print()
while True:
    well.accept()[0].sendall(b"!")
"""
    place = ("127.0.0.1", lab.port())
    words = ["--publish", f"7=127.0.0.1:{place[1]}", "--", sys.executable, "-uc", server]
    command(lab, client, "run", *words).stdout.readline()
    waiting = [narrow_socket(lab) for _ in range(60)]
    for visitor in waiting:
        eventually(lambda: visitor.connect_ex(place) == 0, "the published port")
    while len(waiting) > 2 and (answered := select.select(waiting, [], [], 10)[0]):
        waiting = [visitor for visitor in waiting if visitor not in answered]
    assert len(waiting) <= 2
