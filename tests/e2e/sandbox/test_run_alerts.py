"""`run` tells TLS's closing alert, which need not be read, from a program's own bytes."""

import socket
import sys
import time
from contextlib import suppress

import pytest
from harness import PATIENCE, echo, read_exactly
from harness.delivery import ALERTS, A_WHILE, HELLO, IN_DOUBT, STATUS_IF_UNREAD, command
from harness.delivery import hang_up_unread, narrow_listener, status_after_an_answer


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
