"""Every way for a stream to end, through every interface. Each only translates the same fate."""

import fcntl
import socket
import struct
import subprocess
import sys
import termios
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import BINARY, PATIENCE, SocksError, eventually, read_all, read_exactly
from harness.apps import python_check
from harness.delivery import command, forward, narrow_listener
from harness.drops import start
from harness.machines import Internet

# The second is more than any socket or window on the way takes.
SHORT, LONG = 1000, 20_000_000
READ, DOUBT, LOST, UNSENT = "read", "in doubt", "lost", "never sent"
ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"


def take(stream, size):
    """That many zeros, and any head before them. True if there was one."""
    has_head = False
    while read_exactly(stream, 1) != b"\0":
        has_head = True
    read_exactly(stream, size - 1)
    return has_head


def reads_all(stream):
    if take(stream, SHORT):
        stream.sendall(ANSWER)
    read_all(stream)


def leaves_a_byte(stream):
    take(stream, SHORT - 1)
    stream.recv(1, socket.MSG_PEEK)


# What the backend does, the message's size, and its fate with a local and with a distant backend.
# There a short message is in doubt until the backend's reset comes.
ENDINGS = {
    "reads all": (reads_all, SHORT, {READ}, {DOUBT}),
    "reads none": (lambda stream: stream.recv(1, socket.MSG_PEEK), SHORT, {LOST}, {DOUBT, LOST}),
    "leaves a byte": (leaves_a_byte, SHORT, {LOST}, {DOUBT, LOST}),
    "dies midway": (lambda stream: take(stream, SHORT), LONG, {LOST}, {LOST}),
    "is down": (None, SHORT, {UNSENT}, {UNSENT}),
}
# What each interface says for READ, DOUBT, LOST and UNSENT. A socket carries no receipt, so
# through the proxies only the backend's own answer or end tells of success.
WORDS = {
    "connect": (0, 121, 1, 1),
    "run": (0, 121, 1, 1),
    "lh_flush": ("ok", "in_doubt", "reset", "refused"),
    "lh_node_close": ("ok", "in_doubt", "reset", "reset"),
    "flush": ("returns", "InDoubtError", "ResetError", "DialError"),
    "Node.close": ("True", "False", "False", "False"),
    "socks": ("end", "end", "reset", "refused"),
    "http": ("200", "200", "in_doubt", "refused"),
}
PROGRAM = """
import socket, sys
with socket.create_connection((sys.argv[1], int(sys.argv[2]))) as stream:
    stream.sendall(bytes(int(sys.argv[3])))
    stream.shutdown(socket.SHUT_WR)
    stream.recv(1)
"""


def serve(lab, listener, handler):
    def handle(stream):
        with stream, suppress(OSError, EOFError):
            handler(stream)

    def accept():
        with suppress(OSError):
            while True:
                threading.Thread(target=handle, args=[listener.accept()[0]], daemon=True).start()

    lab.callback(listener.shutdown, socket.SHUT_RDWR)
    threading.Thread(target=accept, daemon=True).start()


def send(way, client, address, port, size):
    if way == "socks":
        try:
            with client.connect(address, port, user=f"{port}") as stream:
                stream.sendall(bytes(size))
                stream.shutdown(socket.SHUT_WR)
                return read_all(stream) or "end"
        except SocksError as error:
            return {5: "refused"}.get(error.code, error)
        except TimeoutError:
            raise
        except OSError:
            return "reset"
    if way == "http":
        with socket.create_connection(("127.0.0.1", client.http_port), PATIENCE) as stream:
            head = f"POST http://{address}:{port}/ HTTP/1.1\r\nContent-Length: {size}\r\n\r\n"
            try:
                stream.sendall(head.encode() + bytes(size))
                words = read_all(stream).decode().split()
            except ConnectionError:
                return "reset"
        return words[words.index("Lanternhouse-Error:") + 1] if words[1] == "502" else words[1]
    program = ["--", sys.executable, "-c", PROGRAM, address, str(port), str(size)]
    words = program if way == "run" else [f"{address}:{port}"]
    command = [BINARY, way, "--state", client.state, *words]
    done = subprocess.run(command, input=bytes(size), capture_output=True, timeout=PATIENCE)
    return done.returncode


@pytest.mark.parametrize("is_distant", [False, True], ids=["local", "distant"])
def test_every_interface_tells_what_became_of_a_message(lab, is_distant):
    internet = Internet(lab)
    lab.enter_context(internet.router.entered())
    machine, ip, _ = internet.machine() if is_distant else (internet.router, "127.0.0.1", None)
    ports = dict(enumerate(ENDINGS.values(), 1))
    for port, (handler, *_) in ports.items():
        if handler:
            with machine.entered():
                serve(lab, lab.enter_context(socket.create_server((ip, port))), handler)
    network = lab.network(relays=12, authorities=1)
    address = lab.host(network, {port: f"{ip}:{port}" for port in ports}).address
    client = lab.client(network)
    folders = {way: lab.folder("app") for way in WORDS}

    def play(way):
        if way in ("connect", "run", "socks", "http"):
            return [send(way, client, address, port, row[1]) for port, row in ports.items()]
        cases = [f"{port}:{row[1]}" for port, row in ports.items()]
        words = folders[way], network.file, way, address, *cases
        return python_check(*words, script="fates.py").split()

    with ThreadPoolExecutor(3) as pool:
        said = dict(zip(WORDS, pool.map(play, WORDS)))
    wrong = {}
    for way, words in WORDS.items():
        word_for = dict(zip((READ, DOUBT, LOST, UNSENT), words))
        for (ending, row), word in zip(ENDINGS.items(), said[way], strict=True):
            fates = row[3] if is_distant else row[2]
            if way in ("socks", "http") and LOST in fates:
                fates = {LOST}
            if way == "http" and row[1] == LONG:
                word_for[LOST] = "incomplete"
            if word not in {word_for[fate] for fate in fates}:
                wrong[way, ending] = word
    assert not wrong, str(wrong)


@pytest.mark.parametrize("reads", [True, False], ids=["read", "dropped"])
@pytest.mark.parametrize("way", ["socks", "forward", "close", "keep-alive"])
def test_share_tells_what_became_of_a_download(lab, network, client, way, reads):
    folder, size = lab.folder("files"), 200_000
    (folder / "report.pdf").write_bytes(bytes(size))
    site, address = start(lab, network, folder, "share", "report.pdf")
    if way == "socks":
        stream = client.connect(address)
    else:
        port = forward(lab, client, f"{address}:80") if way == "forward" else client.http_port
        stream = socket.create_connection(("127.0.0.1", port), PATIENCE)
    url = "" if way in ("socks", "forward") else f"http://{address}"
    with stream:
        stream.sendall(f"GET {url}/report.pdf HTTP/1.1\r\nConnection: {way}\r\n\r\n".encode())
        stream.recv(1, socket.MSG_PEEK)
        time.sleep(1)
        assert len(stream.recv(2 * size, socket.MSG_PEEK)) < size
        if reads:
            take(stream, size)
    log = site.log.read_text
    eventually(lambda: "was cut" in log() or "sent report" in log(), "word of the download")
    assert ("sent report" in log()) == reads


@pytest.mark.parametrize("way", ["socks", "forward"])
def test_a_service_does_not_see_when_its_visitor_reads(lab, network, client, way):
    folder = lab.folder("files")
    (folder / "report.pdf").write_bytes(b"short")
    site, address = start(lab, network, folder, "share", "report.pdf")
    if way == "socks":
        stream = client.connect(address)
    else:
        port = forward(lab, client, f"{address}:80")
        stream = socket.create_connection(("127.0.0.1", port), PATIENCE)
    with stream:
        stream.sendall(b"GET /report.pdf HTTP/1.1\r\n\r\n")
        stream.shutdown(socket.SHUT_WR)
        eventually(lambda: "sent report" in site.log.read_text(), "word of the download")
        assert read_all(stream).endswith(b"short")


def send_and_reset(stream, data):
    stream.sendall(data)
    eventually(lambda: fcntl.ioctl(stream, termios.TIOCOUTQ, bytes(4)) == bytes(4))
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    stream.close()


# Prints what it reads once its input has a line, and how that ended.
PAUSED_READER = """
import socket, sys
stream, size = socket.create_connection((sys.argv[1], 80)), 0
stream.sendall(b"?")
input()
try:
    while more := stream.recv(1 << 16):
        size += more.count(0)
except ConnectionResetError:
    print(size)
"""


def test_what_a_reset_follows_outlasts_its_readers_pause_on_every_way(lab, network, client):
    """All at once, since the pause goes by the real clock."""
    size, done = 900_000, threading.Semaphore(0)

    def answer(stream):
        if stream.recv(4096):
            head = b"HTTP/1.1 200 OK\r\n\r\n"
            send_and_reset(stream, head + bytes(size))
            done.release()

    listener, target = narrow_listener(lab)
    address = lab.host(network, {80: lab.backend(answer), 7: target}).address

    def to_port(port):
        return lab.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE))

    readers = {
        "socks": lab.enter_context(client.connect(address)),
        "http": to_port(client.http_port),
        "forward": to_port(forward(lab, client, f"{address}:80")),
    }
    for stream in readers.values():
        stream.sendall(f"GET http://{address}/ HTTP/1.1\r\n\r\n".encode())
    connect = command(lab, client, "connect", f"{address}:80", bufsize=0)
    connect.stdin.write(b"?")
    run = command(lab, client, "run", "--", sys.executable, "-c", PAUSED_READER, address)
    assert all(done.acquire(timeout=PATIENCE) for _ in range(5))

    for way, visit in {
        "socks": lambda: client.connect(address, 7),
        "forward": lambda: to_port(forward(lab, client, f"{address}:7")),
    }.items():
        stream = visit()
        readers[f"backend by {way}"] = lab.enter_context(listener.accept()[0])
        send_and_reset(stream, bytes(size))

    time.sleep(12)
    got = {"connect": connect.stdout.read().count(0)}
    got["run"] = int(run.communicate(b"\n", PATIENCE)[0])
    for way, stream in readers.items():
        got[way] = 0
        stream.settimeout(PATIENCE)
        with pytest.raises(ConnectionResetError):
            while more := stream.recv(1 << 16):
                got[way] += more.count(0)
    assert got == dict.fromkeys(got, size)
    assert connect.wait(PATIENCE) == 1


def test_a_paused_reader_keeps_what_had_come_though_its_host_restarts(lab, network):
    def answer(stream):
        stream.sendall(bytes(1_000_000 if stream.recv(1) == b"?" else 1))

    host, client = lab.host(network, {80: lab.backend(answer)}), lab.client(network)
    address = host.address
    paused = lab.enter_context(client.connect(address))
    paused.sendall(b"?")
    eventually(lambda: client.status()["buffered_bytes"] > 500_000)
    host.kill()
    host.start()
    assert host.address == address
    # The new process refuses to resume the session, and the client then stops asking.
    time.sleep(3)
    eventually(lambda: client.status()["visits_under_way"] == 0)
    with client.connect(address) as stream:
        stream.sendall(b"!")
        assert read_all(stream) == bytes(1)
    read_exactly(paused, 500_000)
    with pytest.raises(ConnectionResetError):
        read_all(paused)


def test_connect_ends_when_its_output_is_closed_though_its_input_is_open(lab, network, client):
    def talk(stream):
        with suppress(OSError):
            while True:
                stream.sendall(b"!")
                time.sleep(0.1)

    address = lab.host(network, {7: lab.backend(talk)}).address
    process = command(lab, client, "connect", f"{address}:7")
    assert process.stdout.read(1) == b"!"
    process.stdout.close()
    assert process.wait(PATIENCE) != 0
