"""Streams carry the right bytes, and end cleanly only when the far side did."""

import hashlib
import os
import pwd
import queue
import select
import signal
import socket
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import PATIENCE, echo, eventually, read_all, read_exactly, resident_mib
from harness.program import ROOT
from harness.servers import sshd_command

MB = 1_000_000
BLOCK = os.urandom(MB - 8)


def blocks(megabytes):
    """No two are alike, so a repeated or missing one shows."""
    return (number.to_bytes(8, "big") + BLOCK for number in range(megabytes))


def digest(pieces):
    state = hashlib.sha256()
    for piece in pieces:
        state.update(piece)
    return state.digest()


def pieces_of(stream):
    return iter(lambda: stream.recv(1 << 20), b"")


def send_and_half_close(stream, pieces):
    for piece in pieces:
        stream.sendall(piece)
    stream.shutdown(socket.SHUT_WR)


def answer_with_digest(stream):
    stream.sendall(digest(pieces_of(stream)))


def ending_of(stream):
    try:
        digest(pieces_of(stream))
    except ConnectionResetError:
        return "reset"
    # What the guide for a Unix backend says to do, since such a socket has no reset.
    poller = select.poll()
    poller.register(stream, select.POLLHUP)
    return "hung up" if poller.poll(0) else "clean"


@pytest.mark.parametrize("unix", [False, True], ids=["tcp", "unix"])
def test_100_mb_each_way_at_once(lab, network, client, unix):
    host = lab.host(network, {7: lab.backend(echo, unix)}, "--framed")
    with client.connect(host.address, 7) as stream, ThreadPoolExecutor() as threads:
        sending = threads.submit(send_and_half_close, stream, blocks(100))
        assert digest(pieces_of(stream)) == digest(blocks(100))
        sending.result()


@pytest.mark.parametrize("unix", [False, True], ids=["tcp", "unix"])
def test_server_speaks_first_and_either_side_may_half_close(lab, network, client, unix):
    heard = queue.Queue()

    def greet_then_listen(stream):
        send_and_half_close(stream, [b"220 ready"])
        heard.put(read_all(stream))

    ports = {25: lab.backend(greet_then_listen, unix), 9: lab.backend(answer_with_digest, unix)}
    host = lab.host(network, ports, "--framed")
    for _ in ("a new session", "an open one"):
        with client.connect(host.address, 25) as stream:
            assert read_all(stream) == b"220 ready"
            send_and_half_close(stream, [b"still here"])
            # A host's checks on its backend arrive as empty connections.
            assert eventually(lambda: heard.get(timeout=PATIENCE)) == b"still here"
        with client.connect(host.address, 9) as stream:
            send_and_half_close(stream, blocks(1))
            assert read_all(stream) == digest(blocks(1))


# ssh's ProxyCommand: hands it a socket that is already through SOCKS.
PASS_SOCKET = """
import socket, sys
from harness.socks import connect
stream = connect(int(sys.argv[1]), sys.argv[2], 22, None)
socket.send_fds(socket.socket(fileno=1), [b"0"], [stream.fileno()])
"""


def test_ssh(lab, network, client):
    folder = lab.folder("ssh")
    sshd = sshd_command(folder)
    key = folder / "key"
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True)
    (folder / "proxy.py").write_text(PASS_SOCKET)

    def serve(stream):
        options = [f"-oAuthorizedKeysFile={key}.pub", "-oStrictModes=no"]
        command = [*sshd, "-i", "-f", os.devnull, "-h", key, *options]
        subprocess.run(command, stdin=stream, stdout=stream)

    host = lab.host(network, {22: lab.backend(serve)})
    (folder / "known").write_text(f"{host.address} {key.with_suffix('.pub').read_text()}")
    options = [
        f"-oProxyCommand={sys.executable} {folder}/proxy.py {client.socks_port} %h",
        "-oProxyUseFdpass=yes",
        f"-oUserKnownHostsFile={folder}/known",
        "-oBatchMode=yes",
    ]
    login = f"{pwd.getpwuid(os.geteuid()).pw_name}@{host.address}"
    result = subprocess.run(
        ["ssh", "-F", os.devnull, "-i", key, *options, login, "sha256sum"],
        input=b"".join(blocks(5)),
        capture_output=True,
        timeout=PATIENCE,
        env={**os.environ, "PYTHONPATH": f"{Path(__file__).parents[1]}:{ROOT}"},
    )
    assert result.returncode == 0, result.stderr.decode()
    assert digest(blocks(5)).hex() in result.stdout.decode()


@pytest.mark.parametrize("victim", ["client", "host"])
def test_killed_daemon_is_never_a_clean_end(lab, network, victim):
    endings = queue.Queue()

    def watch(stream):
        if stream.recv(1):
            stream.sendall(b"half a page")
            endings.put((stream.family, ending_of(stream)))

    host = lab.host(network, {1: lab.backend(watch), 80: lab.backend(watch, unix=True)})
    client = lab.client(network)
    streams = [lab.enter_context(client.connect(host.address, port)) for port in (1, 80)]
    for stream in streams:
        stream.sendall(b"half a request")
        assert read_exactly(stream, 11) == b"half a page"

    (client if victim == "client" else host).kill()
    assert [ending_of(stream) for stream in streams] == ["reset", "reset"]
    seen = dict(endings.get(timeout=PATIENCE) for _ in streams)
    assert seen == {socket.AF_INET: "reset", socket.AF_UNIX: "hung up"}


def cpu_time(node):
    return int(Path(f"/proc/{node.pid}/schedstat").read_text().split()[0])


def harming_the_path(network, pieces, marks, harm):
    """Yield the pieces. At each mark, harm the relay that worked hardest on the last 30."""
    alive = network.relays()
    for number, piece in enumerate(pieces):
        if number + 30 in marks:
            before = {node: cpu_time(node) for node in alive}
        if number in marks:
            work = {node: cpu_time(node) - before[node] for node in alive}
            busiest = max(alive, key=work.get)
            assert work[busiest] > 3 * statistics.median(work.values()), "not clearly on the path"
            alive.remove(busiest)
            # First, so that data is still in flight.
            os.kill(busiest.pid, signal.SIGSTOP)
            harm(busiest)
        yield piece


def test_500_mb_upload_outlives_three_killed_relays(lab):
    network = lab.network(relays=24)
    host = lab.host(network, {9: lab.backend(answer_with_digest)})
    with lab.client(network).connect(host.address, 9) as stream:
        pieces = harming_the_path(network, blocks(500), (120, 240, 360), network.kill)
        send_and_half_close(stream, pieces)
        assert read_all(stream) == digest(blocks(500))


def test_download_outlives_a_frozen_relay(lab):
    network = lab.network(relays=24)
    pieces = harming_the_path(network, blocks(200), [100], lambda n: lab.callback(network.kill, n))

    def serve(stream):
        if stream.recv(1):
            send_and_half_close(stream, pieces)

    host = lab.host(network, {9: lab.backend(serve)})
    with lab.client(network).connect(host.address, 9) as stream:
        stream.sendall(b"?")
        assert digest(pieces_of(stream)) == digest(blocks(200))


def test_stalled_readers_stop_their_own_writers_only(lab, network):
    written = []

    def flood(stream):
        while True:
            written.append(stream.send(BLOCK[: 1 << 16]))

    host = lab.host(network, {19: lab.backend(flood), 7: lab.backend(echo)})
    client = lab.client(network)
    for _ in range(100):
        assert lab.enter_context(client.connect(host.address, 19)).recv(1)

    def writers_have_stopped():
        before = len(written)
        time.sleep(2)
        return len(written) == before

    eventually(writers_have_stopped)
    # The kernel's buffers at the backend take up to 10 MB for each.
    assert sum(written) < 100 * 15 * MB
    assert max(resident_mib(client.pid), resident_mib(host.pid)) < 1024
    with client.connect(host.address, 7) as stream:
        stream.sendall(b"chat")
        assert read_exactly(stream, 4) == b"chat"
