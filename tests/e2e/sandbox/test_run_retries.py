"""A lost request that its program has repeated leaves `run` in doubt."""

import socket
import sys

import pytest
from harness import PATIENCE, eventually
from harness.delivery import IN_DOUBT, command
from harness.known import known_issue, promised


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
