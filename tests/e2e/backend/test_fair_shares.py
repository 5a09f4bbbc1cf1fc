"""No transfer, visitor or service takes all of what it shares with others."""

import resource
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import SocksError, echo, eventually, known_issue, promised, read_exactly
from harness.home_line import HomeLine

TIMEOUT, BUSY = 3, 6


def test_a_service_with_many_streams_leaves_files_for_the_others(lab, network, client):
    backend = lab.backend(echo)
    host = lab.host_many(network, {"crowded": {7: backend}, "quiet": {7: backend}})
    crowded, quiet = host.address_of("crowded"), host.address_of("quiet")
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (200, 200))

    def reply(address):
        try:
            stream = lab.enter_context(client.connect(address, 7))
        except SocksError as error:
            return error.code
        stream.sendall(b"x")
        return read_exactly(stream, 1)

    assert {reply(crowded) for _ in range(200)} == {b"x", BUSY}
    assert [reply(quiet) for _ in range(5)] == [b"x"] * 5


def is_busy_beside(lab, network, client, greedy_users):
    """Whether a visitor is, once each of those has tried to open a stream."""
    host = lab.host(network, {7: lab.backend(echo)})
    address = host.address
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (200, 200))

    def is_busy(user):
        try:
            lab.enter_context(client.connect(address, 7, user=user))
        except SocksError as error:
            assert error.code == BUSY
            return True
        return False

    assert sum(map(is_busy, greedy_users)) > 0
    return is_busy("honest")


def test_a_visitor_with_many_sessions_cannot_make_a_service_busy(lab, network, client):
    assert not is_busy_beside(lab, network, client, [f"greedy{n % 4}" for n in range(200)])


@known_issue
def test_a_session_for_each_of_the_last_files_cannot_make_a_service_busy(lab, network, client):
    users = ["greedy"] * 140 + [f"greedy{n}" for n in range(30)]
    busy = is_busy_beside(lab, network, client, users)
    with promised():
        assert not busy


def test_an_upload_over_a_thin_line_leaves_its_visitor_an_answer(lab):
    line = HomeLine(lab)
    network, received = lab.network(relays=12, authorities=1), []

    def swallow(stream):
        while stream.recv(1 << 16):
            received.append(time.monotonic())

    def pour(stream):
        with suppress(OSError):
            while True:
                stream.sendall(bytes(1 << 16))

    ports = {80: lab.site({"/": b"hi"}, unix=True), 9: lab.backend(swallow, unix=True)}
    host = lab.host(network, ports, prefix=line.prefix)
    address, client = host.address, lab.client(network)
    upload = lab.enter_context(client.connect(address, 9))
    lab.callback(upload.shutdown, socket.SHUT_RDWR)
    line.limit(256)
    threading.Thread(target=pour, args=[upload], daemon=True).start()
    eventually(lambda: received, "the upload")
    time.sleep(1)
    with ThreadPoolExecutor() as pool:
        # Its request leaves before it is confirmed.
        page = pool.submit(client.curl, f"http://{address}/", "-w", " %{http_code}", http=True)
        began = time.monotonic()
        try:
            client.connect(address, 80).close()
        except SocksError as error:
            # The host has not said busy. The connection has had its whole time on a live session.
            assert error.code == TIMEOUT
            assert began + 29 <= time.monotonic() < received[-1] + 6
        answer = page.result().stdout
        assert answer[-3:] == b"200" or (answer[-3:] == b"504" and b"other transfers" in answer)
    assert "a guard does not answer" not in host.log.read_text()
