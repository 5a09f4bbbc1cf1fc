"""What `run --publish` leaves to the client, for visitors who were behind as their server ended."""

import os
import socket
from contextlib import suppress

from harness import PATIENCE, read_all, read_exactly


def leave(lab, client, size):
    """Returns the visitor's end, and how much its full socket holds."""
    ours, visitor = socket.socketpair()
    lab.enter_context(visitor).settimeout(PATIENCE)
    ours.setblocking(False)
    held = 0
    with suppress(BlockingIOError):
        while True:
            held += ours.send(bytes(1 << 16))
    with ours, open(os.memfd_create("rest"), "wb") as rest, client.control() as control:
        rest.truncate(size)
        control.sendall(b'{"command": "finish-answer"}\n')
        (descriptor,) = socket.recv_fds(control, 100, 1)[1]
        with socket.socket(fileno=descriptor) as channel:
            for each in rest, ours:
                socket.send_fds(channel, [b"\0"], [each.fileno()])
    return visitor, held


def test_no_number_of_stalled_visitors_pushes_out_a_slow_one(lab, network):
    client = lab.client(network)
    slow, held = leave(lab, client, 1 << 20)
    for _ in range(300):
        leave(lab, client, 1000)
    assert len(read_all(slow)) == held + (1 << 20)


def test_for_memory_one_who_has_stopped_goes_before_one_who_reads(lab, network):
    client = lab.client(network)
    slow, held = leave(lab, client, 10 << 20)
    read_exactly(slow, held + 1)
    stalled = [leave(lab, client, 100 << 20) for _ in range(4)]
    client.status()
    assert len(read_all(slow)) == (10 << 20) - 1
    assert [len(read_all(visitor)) == held for visitor, held in stalled[:2]] == [True, True]
