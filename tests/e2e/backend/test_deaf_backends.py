"""Backends that accept nothing, on a host with no health check."""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import time

from harness import PATIENCE, eventually, read_exactly
from harness.known import known_issue, promised
from harness.replicas import Replicas, service_of, visit
from harness.servers import running

ONE_AT_A_TIME = """
import contextlib, select, socket, sys, time
port, path = int(sys.argv[1]), sys.argv[2]
servers = [socket.create_server(("127.0.0.1", each)) for each in (port, port + 1)]
servers.append(socket.create_server(path, family=socket.AF_UNIX))
print(flush=True)
while True:
    server = select.select(servers, [], [])[0][0]
    with server.accept()[0] as stream, contextlib.suppress(OSError):
        while block := stream.recv(99):
            stream.sendall(block)
            while block == b"+":
                time.sleep(1)
                stream.sendall(block)
"""


def start_server(lab):
    """Its one worker listens in three places."""
    port, path = lab.port(2), lab.enter_context(tempfile.TemporaryDirectory()) + "/socket"
    words = [sys.executable, "-c", ONE_AT_A_TIME, str(port), path]
    server = lab.enter_context(running(*words, stdout=subprocess.PIPE))
    lab.callback(server.send_signal, signal.SIGCONT)
    server.stdout.readline()
    return server, {7: f"127.0.0.1:{port}", 8: f"127.0.0.1:{port + 1}", 9: f"unix:{path}"}


def host_of_held_server(lab, network, client, port, half_closed=False):
    """One visitor holds its only worker, by silence or by a long answer, and another waits."""
    held = lab.host(network, start_server(lab)[1])
    holder = lab.enter_context(client.connect(held.address, port))
    request = b"+" if half_closed else b"x"
    holder.sendall(request)
    assert read_exactly(holder, 1) == request
    if half_closed:
        holder.shutdown(socket.SHUT_WR)
    lab.enter_context(client.connect(held.address, 7)).sendall(b"x")
    return held


def successor_of_held_host(lab, network, client):
    """The worker is held through the process that drains, and a visitor waits at another port."""
    site, targets = Replicas(lab, network), start_server(lab)[1]
    flags = [f"--port=7={targets[7]}", f"--port=8={targets[8]}", "--drain=10m"]
    old = site.start("old", *flags)
    holder = lab.enter_context(client.connect(old.address, 8, "holder"))
    holder.sendall(b"x")
    assert read_exactly(holder, 1) == b"x"
    new = site.replace(old, "new", *flags)
    lab.callback(old.kill)
    lab.callback(new.kill)
    assert new.address == site.address
    eventually(lambda: visit(client, site.address).by == "new")
    lab.enter_context(client.connect(site.address, 7)).sendall(b"x")
    return new


def test_a_frozen_backend_yields_and_one_that_a_visitor_holds_does_not(lab, network, client):
    held = {port: host_of_held_server(lab, network, client, port) for port in (7, 8, 9)}
    answering = host_of_held_server(lab, network, client, 7, half_closed=True)
    successor = successor_of_held_host(lab, network, client)
    site, (server, targets) = Replicas(lab, network), start_server(lab)
    first = site.start("first", f"--port=7={targets[7]}", f"--port=8={targets[8]}")
    assert first.address == site.address
    standby = site.start("standby", "--standby")
    eventually(lambda: service_of(standby).get("standing_by"))
    server.send_signal(signal.SIGSTOP)
    os.waitpid(server.pid, os.WUNTRACED)
    # So that the held ones would be found first.
    time.sleep(7)
    with client.connect(site.address, 7) as waiting, client.connect(site.address, 8):
        waiting.sendall(b"x")
        eventually(lambda: "accepted no connection" in service_of(first).get("unwell", ""))
        eventually(lambda: visit(client, site.address).by == "standby")
        assert [port for port, host in held.items() if "unwell" in service_of(host)] == []
        assert "unwell" not in service_of(answering)
        assert "unwell" not in service_of(successor)
        server.send_signal(signal.SIGCONT)
        assert read_exactly(waiting, 1) == b"x"
    eventually(lambda: visit(client, site.address).by == "first")


@known_issue
def test_a_backend_that_is_held_through_a_port_unknown_to_its_host_is_well(lab, network, client):
    targets = start_server(lab)[1]
    host = lab.host(network, {7: targets[7]})
    elsewhere = ("127.0.0.1", int(targets[8].split(":")[1]))
    holder = lab.enter_context(socket.create_connection(elsewhere, PATIENCE))
    holder.sendall(b"x")
    assert read_exactly(holder, 1) == b"x"
    lab.enter_context(client.connect(host.address, 7)).sendall(b"x")
    end = time.monotonic() + 2 * PATIENCE
    while time.monotonic() < end:
        ailment = service_of(host).get("unwell", "")
        with promised():
            assert "accepted no connection" not in ailment
        time.sleep(1)
