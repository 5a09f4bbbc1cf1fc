"""`lanternhouse connect`, on standard input and output and as a port forward."""

import os
import queue
import socket
import subprocess

import pytest
from harness import BINARY, PATIENCE, echo, eventually, read_all, read_exactly, run


def start(lab, client, target, **streams):
    streams = {"stdin": -1, "stdout": -1, "stderr": -1} | streams
    process = subprocess.Popen([BINARY, "connect", "--state", client.state, target], **streams)
    lab.enter_context(process)
    lab.callback(process.kill)
    return process


def forward(lab, client, target):
    port = lab.port()
    process = subprocess.Popen(
        [BINARY, "connect", "--state", client.state, target, "--listen", f"127.0.0.1:{port}"],
        stdout=-1,
        stderr=-1,
    )
    lab.enter_context(process)
    lab.callback(process.kill)
    assert process.stdout.readline() == f"listening on 127.0.0.1:{port}\n".encode()
    return process, lambda: socket.create_connection(("127.0.0.1", port), PATIENCE)


def greet_and_wait(endings):
    def handler(stream):
        stream.sendall(b"hello")
        try:
            endings.put(read_all(stream))
        except ConnectionResetError:
            endings.put("reset")

    return handler


def test_pipes_and_files_carry_both_ways_with_a_half_close(lab, network, client, tmp_path):
    target = lab.host(network, {7: lab.backend(echo)}).address.upper() + ":7"
    data = os.urandom(5 << 20)
    piped = start(lab, client, target)
    assert piped.communicate(data, PATIENCE) == (data, b"") and piped.returncode == 0
    (tmp_path / "in").write_bytes(data)
    with (tmp_path / "in").open("rb") as source, (tmp_path / "out").open("wb") as sink:
        assert start(lab, client, target, stdin=source, stdout=sink).wait(PATIENCE) == 0
    assert (tmp_path / "out").read_bytes() == data


def test_the_services_end_is_passed_on_while_input_is_open(lab, network, client):
    heard = queue.Queue()

    def speak_first(stream):
        stream.sendall(b"hello")
        stream.shutdown(socket.SHUT_WR)
        heard.put(read_all(stream))

    process = start(lab, client, lab.host(network, {7: lab.backend(speak_first)}).address + ":7")
    assert process.stdout.read() == b"hello"
    process.stdin.write(b"later")
    process.stdin.close()
    assert (heard.get(timeout=PATIENCE), process.wait(PATIENCE)) == (b"later", 0)


def test_an_unclean_end_never_looks_clean(lab, network):
    endings = queue.Queue()
    target = lab.host(network, {7: lab.backend(greet_and_wait(endings))}).address + ":7"
    client = lab.client(network)
    killed = start(lab, client, target)
    assert killed.stdout.read(5) == b"hello"
    killed.kill()
    assert endings.get(timeout=PATIENCE) == "reset"

    process = start(lab, client, target)
    forwarder, dial = forward(lab, client, target)
    with dial() as stream:
        assert process.stdout.read(5) == read_exactly(stream, 5) == b"hello"
        client.kill()
        with pytest.raises(ConnectionResetError):
            read_all(stream)
    assert (process.wait(PATIENCE), forwarder.poll()) == (1, None)
    assert b"cut before its end" in process.stderr.read()


@pytest.mark.parametrize("gone", ["host", "backend"])
def test_input_that_is_never_delivered_is_a_failure(lab, network, client, gone):
    """The service has ended its own direction, so no socket is left to carry a reset."""

    def half_close(stream):
        stream.shutdown(socket.SHUT_WR)
        if gone == "host":
            read_all(stream)

    backend = lab.backend(half_close)
    host = lab.host(network, {7: backend})
    process = start(lab, client, host.address + ":7")
    assert process.stdout.read() == b""
    if gone == "host":
        host.kill()
    else:
        eventually(lambda: backend.connections[0].fileno() < 0)
    process.stdin.write(bytes(60_000 if gone == "host" else 1))
    process.stdin.close()
    if gone == "host":
        host.start()  # It does not know the session, which spares the wait for that to give up.
    assert process.wait(PATIENCE) == 1 and b"cut before its end" in process.stderr.read()


def test_a_forward_carries_many_connections_and_resets_those_that_fail(lab, network, client):
    backend = lab.backend(echo)
    forwarder, dial = forward(lab, client, lab.host(network, {7: backend}).address + ":7")
    streams = [lab.enter_context(dial()) for _ in range(20)]
    for number, stream in enumerate(streams):
        stream.sendall(b"%d" % number)
        stream.shutdown(socket.SHUT_WR)
    assert [int(read_all(stream)) for stream in streams] == list(range(20))
    backend.stop()
    with pytest.raises(ConnectionResetError), dial() as stream:
        read_all(stream)
    forwarder.terminate()
    assert forwarder.wait(PATIENCE) == 0


def test_each_command_has_a_session_of_its_own(lab, network):
    target = lab.host(network, {7: lab.backend(greet_and_wait(queue.Queue()))}).address + ":7"
    client = lab.client(network)
    for process in [start(lab, client, target) for _ in range(2)]:
        assert process.stdout.read(5) == b"hello"
    eventually(lambda: client.status()["active_sessions"] == 2, "two sessions")


def test_a_forward_and_run_log_the_error_of_a_visit_that_they_reset(lab, network, client):
    address = lab.host(network, {7: lab.backend(echo)}).address
    port = lab.port()
    words = ["--state", client.state, f"{address}:8", f"--listen=127.0.0.1:{port}"]
    forward = lab.enter_context(subprocess.Popen([BINARY, "connect", *words], stdout=-1, stderr=-1))
    lab.callback(forward.kill)
    forward.stdout.readline()
    with pytest.raises(ConnectionResetError):
        socket.create_connection(("127.0.0.1", port), PATIENCE).recv(1)
    assert b"refused: " in forward.stderr.readline()
    visit = ["bash", "-c", f"cat < /dev/tcp/{address}/8"]
    assert "refused: " in run("run", "--state", client.state, "--", *visit, status=1).stderr


def test_mistakes_get_one_line(lab, network, client, tmp_path):
    host = lab.host(network, {7: lab.backend(echo)})
    for state, target, status, words in [
        (client.state, host.address + ":8", 1, "refused: "),
        (client.state, host.address, 2, "add a port"),
        (client.state, host.address[1:] + ":7", 2, "not a valid .lantern address"),
        (client.state, "localhost:7", 2, "not a valid .lantern address"),
        (host.state, host.address + ":7", 2, "not a client's folder"),
        (tmp_path, host.address + ":7", 1, "no client is running"),
    ]:
        result = run("connect", "--state", state, target, status=status, input="")
        assert words in result.stderr and result.stderr.count("\n") == 1 and not result.stdout
    for command in ("check", "fetch"):
        result = run(command, "--state", client.state, host.address[1:], status=2)
        assert "not a valid .lantern address" in result.stderr
