"""`run` fails if bytes that its program sent were not read, and only then."""

import os
import queue
import select
import signal
import socket
import struct
import sys
import time
from contextlib import suppress

import pytest
from harness import PATIENCE, echo, read_exactly
from harness.delivery import ALERTS, A_WHILE, HELLO, IN_DOUBT, SEND_AND_END, STATUS_IF_UNREAD
from harness.delivery import before_setsockopt, command, hang_up_unread, narrow_listener
from harness.delivery import read_to_any_end, status_after_an_answer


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


@pytest.mark.parametrize("aborts", [False, True])
def test_run_tells_apart_connections_from_one_source_port(lab, network, client, aborts):
    def answer(stream):
        stream.sendall(read_exactly(stream, 2))
        with suppress(ConnectionError):
            stream.recv(1)

    address = lab.host(network, dict.fromkeys((80, 81, 82), lab.backend(answer))).address
    fetch = f"""
import socket, struct
streams = {{port: socket.socket() for port in (80, 81, 82)}}
for port, stream in streams.items():
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", {aborts}, 0))
    stream.bind(("127.0.0.1", 5000))
    stream.connect(("{address}", port))
for stream in streams.values():
    stream.sendall(b"ab")
    stream.recv(2 if {aborts} else 1, socket.MSG_WAITALL)
    stream.close()
"""
    assert command(lab, client, "run", "--", sys.executable, "-c", fetch).wait(PATIENCE) == 0


@pytest.mark.parametrize("ending", ["close()", "abort()"])
@pytest.mark.parametrize("last", [b"a record", b"a record" + ALERTS[0]], ids=["plain", "tls"])
def test_run_fails_if_a_service_leaves_its_last_message_unread(lab, network, client, last, ending):
    assert status_after_an_answer(lab, network, client, last, hang_up_unread, ending) == 1


def test_run_fails_if_the_host_goes_before_its_last_message_is_read(lab, network, client):
    def stop(_, host):
        host.kill()
        host.start()

    assert status_after_an_answer(lab, network, client, b"a record", stop) == 1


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


@pytest.mark.parametrize("last", [b"QUIT", b""], ids=["after_a_message", "alone"])
def test_run_tells_of_a_corked_write_that_its_programs_abort_dropped(lab, network, client, last):
    def read_what_came(stream, _):
        arrived.extend(read_to_any_end(stream))

    arrived = bytearray()
    ending = "stream.send(b'!', socket.MSG_MORE); abort()"
    status = status_after_an_answer(lab, network, client, last, read_what_came, ending)
    assert arrived.startswith(last)
    assert arrived == last + b"!" or status != 0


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


def test_a_probe_that_writes_nothing_loses_nothing(lab, network, client):
    address = lab.host(network, {7: lab.backend(echo)}).address
    script = f"""
import socket, struct
for _ in range(50):
    with socket.create_connection(("{address}", 7)) as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
"""
    assert command(lab, client, "run", "--", sys.executable, "-c", script).wait(PATIENCE) == 0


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


def test_run_succeeds_though_two_connections_had_one_source_port(lab, network, client):
    address = lab.host(network, {port: lab.backend(echo) for port in (7, 8)}).address
    script = f"""
import socket
streams = [socket.socket(), socket.socket()]
for port, stream in enumerate(streams, 7):
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    stream.bind(("127.0.0.1", 5000))
    stream.connect(("{address}", port))
    stream.sendall(b"?")
    stream.recv(1, socket.MSG_PEEK)
print("answered")
"""
    process = command(lab, client, "run", "--", sys.executable, "-c", script)
    assert process.communicate(timeout=PATIENCE)[0] == b"answered\n"
    assert process.returncode == 0
