"""`run` waits for as long as its program's bytes may yet be read, and no longer."""

import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress

import pytest
from harness import BINARY, PATIENCE, eventually, read_all, read_exactly
from harness.clocks import jumping
from harness.delivery import A_WHILE, PAST_THE_END, SEND_AND_END, command, narrow_listener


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
