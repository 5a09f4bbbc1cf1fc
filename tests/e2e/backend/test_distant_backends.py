"""A backend a round trip away, whose kernel answers for it when it has no room or has hung."""

import os
import select
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Host, SocksError, eventually, read_all, read_exactly
from harness.replicas import service_of, serving
from harness.servers import running

from rig.fabric import Fabric
from rig.plan import local_addresses
from rig.scenario import Group, Scenario

BUSY = 0x06

# It speaks first, has a backlog of 5, and takes 50 connections a second.
GREETER = """
import contextlib, socket, time
server = socket.create_server(("", 80), backlog=5)
while True:
    with server.accept()[0] as stream, contextlib.suppress(OSError):
        stream.sendall(b"hello")
    time.sleep(0.02)
"""
# It has room for all, and answers each after a second.
ROOMY = """
import contextlib, socket, threading
server = socket.create_server(("", 80), backlog=500)
def answer(stream):
    with stream, contextlib.suppress(OSError):
        stream.sendall(b"hello")
while True:
    threading.Timer(1, answer, server.accept()[:1]).start()
"""
# It answers once its visitor has finished, so the host's end of each connection lingers.
CLOSES_LAST = """
import contextlib, socket
server = socket.create_server(("", 80), backlog=500)
while True:
    with server.accept()[0] as stream, contextlib.suppress(OSError):
        stream.recv(1)
        stream.sendall(b"hello")
"""
CHAT = """
import http.server
class Chat(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(101 if self.path == "/chat" else 200)
        self.end_headers()
        print(self.path, flush=True)
        while self.path == "/chat" and self.rfile.read(6):
            self.wfile.write(b"\\x8a\\0")
http.server.ThreadingHTTPServer(("", 80), Chat).serve_forever()
"""


def start_far_away(lab, script, round_trip_ms=10, **streams):
    """Moves the test to a machine of its own. Returns the server's process and its address."""
    scenario = Scenario(0, [Group("a"), Group("b")], round_trip_ms=round_trip_ms)
    try:
        fabric = lab.enter_context(Fabric(scenario))
    except PermissionError:
        pytest.skip("making network namespaces needs root")
    here, there = fabric.networks
    lab.enter_context(here.entered())
    server = lab.enter_context(running(*there.prefix, sys.executable, "-c", script, **streams))
    return server, f"{local_addresses(2)[1]}:80"


@pytest.mark.parametrize("loops, ports", [(1, 1), (3, 4)])
def test_a_crowd_that_is_larger_than_its_backlog_is_served_or_busy(lab, loops, ports):
    _, backend = start_far_away(lab, GREETER)
    network = lab.network(relays=12, authorities=1)
    flags = ["--shared", f"--loops={loops}"] if loops > 1 else []
    host = lab.host(network, {80 + n: backend for n in range(ports)}, *flags)
    client, address = lab.client(network), host.address
    eventually(lambda: host.status()["healthy"] and serving(host) == loops)

    def greeting(number):
        try:
            with client.connect(address, 80 + number % ports, f"u{number % 15}") as stream:
                return read_exactly(stream, 5)
        except SocksError as error:
            return error.code

    assert greeting(0) == b"hello"
    with ThreadPoolExecutor(100) as crowd:
        assert set(crowd.map(greeting, range(200))) - {BUSY} == {b"hello"}


def test_a_distant_backend_with_room_takes_a_whole_crowd(lab):
    _, backend = start_far_away(lab, GREETER.replace("backlog=5", "backlog=500"), 200)
    network = lab.network(relays=12, authorities=1)
    host, client = lab.host(network, {80: backend}), lab.client(network)
    address = host.address
    eventually(lambda: host.status()["healthy"])
    with ThreadPoolExecutor(150) as crowd:
        tries = [crowd.submit(lambda: client.connect(address).close()) for _ in range(150)]
    errors = {it.exception().code for it in tries if it.exception()}
    assert not errors


def test_one_visitors_short_connections_leave_a_source_port_for_another(lab):
    _, backend = start_far_away(lab, CLOSES_LAST)
    network = lab.network(relays=12, authorities=1)
    host, client = lab.host(network, {80: backend}), lab.client(network)
    address = host.address
    eventually(lambda: host.status()["healthy"])

    def is_served(user):
        with suppress(SocksError), client.connect(address, 80, user) as stream:
            stream.shutdown(socket.SHUT_WR)
            return bool(select.select([stream], [], [], 10)[0]) and read_all(stream) == b"hello"
        return False

    # This is the namespace that the test has moved to.
    ports = Path("/proc/sys/net/ipv4/ip_local_port_range")
    ports.write_text("61000 61099")
    for _ in range(100):
        is_served("heavy")
    # The test's own ports are on loopback, where the kernel frees them after a second.
    time.sleep(3)
    assert is_served("other")


def test_one_sessions_queue_keeps_no_other_visitor_waiting(lab):
    _, backend = start_far_away(lab, ROOMY, 200)
    network = lab.network(relays=12, authorities=1)
    host, client = lab.host(network, {80: backend}, "--max-dials=80=1"), lab.client(network)
    address = host.address
    eventually(lambda: host.status()["healthy"])

    def crawl():
        client.connect(address, user="crawler").close()

    crawl()
    with ThreadPoolExecutor(100) as crowd:
        its = [crowd.submit(crawl) for _ in range(100)]
        # By then its queue is old enough to have turned others away.
        eventually(lambda: sum(it.done() for it in its) > 15)
        with client.connect(address, user="other") as stream:
            assert read_exactly(stream, 5) == b"hello"
    # The limit held: 15 s are 75 round trips.
    assert {it.exception().code for it in its if it.exception()} == {BUSY}


@pytest.mark.parametrize("flags", [[], ["--max-dials=80=1"]])
def test_a_replacement_resets_no_short_visit_that_waited_for_a_distant_backend(lab, flags):
    _, backend = start_far_away(lab, ROOMY, 200)
    network = lab.network(relays=12, authorities=1)
    words = ["serve", "--network", network.file, f"--port=80={backend}", "--drain=2s", *flags]
    old, client = lab.own(Host(lab.folder("old"), words)), lab.client(network)
    address, over, seen = old.address, threading.Event(), set()

    def keep_visiting():
        while not over.wait(0.1):
            try:
                with client.connect(address) as stream:
                    seen.add(read_exactly(stream, 5))
            except (SocksError, OSError, EOFError) as error:
                seen.add(type(error))

    # At one dial for each round trip, their queue outlasts the drain.
    with ThreadPoolExecutor(25) as crowd:
        try:
            for _ in range(25):
                crowd.submit(keep_visiting)
            eventually(lambda: b"hello" in seen, "a visit")
            lab.own(Host(lab.folder("new"), [*words, "--replace"], state=old.state))
            assert old.wait() == 0
        finally:
            over.set()
    assert ConnectionResetError not in seen


def test_pings_that_only_its_kernel_takes_hide_no_hang(lab):
    log = lab.folder("server") / "log"
    server, backend = start_far_away(lab, CHAT, stdout=lab.enter_context(log.open("w")))
    lab.callback(server.send_signal, signal.SIGCONT)
    network = lab.network(relays=12, authorities=1)
    host, client = lab.host(network, {80: backend}, "--health=80=/health"), lab.client(network)
    eventually(lambda: host.status().get("healthy"))
    with client.connect(host.address) as chat:
        chat.sendall(b"GET /chat HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
        assert read_exactly(chat, 12) == b"HTTP/1.0 101"
        eventually(lambda: log.read_text().partition("/chat")[2].count("/health") > 3)
        os.kill(server.pid, signal.SIGSTOP)

        def found_after_a_ping():
            chat.sendall(b"\x89\x80mask")
            time.sleep(0.2)
            return "does not answer" in service_of(host).get("unwell", "")

        eventually(found_after_a_ping)
