"""Backends that accept nothing, on a host with no health check."""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import time

import pytest
from harness import PATIENCE, eventually, read_exactly
from harness.replicas import Replicas, service_of, visit
from harness.servers import running

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="each server is a user of its own")

ONE_AT_A_TIME = """
import contextlib, os, select, socket, sys, time
port, path = int(sys.argv[1]), sys.argv[2]
os.chmod(os.path.dirname(path), 0o777)
os.seteuid(100_000 + port)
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


def host_of_server_held_elsewhere(lab, network, client, port):
    """The worker is held at a port that the host does not know, and a visitor waits."""
    targets = start_server(lab)[1]
    held = lab.host(network, {7: targets[7]})
    kind, place = targets[port].split(":")
    holder = lab.enter_context(socket.socket(socket.AF_UNIX if kind == "unix" else socket.AF_INET))
    holder.settimeout(PATIENCE)
    holder.connect(place if kind == "unix" else (kind, int(place)))
    holder.sendall(b"x")
    assert read_exactly(holder, 1) == b"x"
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
    for port in 8, 9:
        held[f"unknown {port}"] = host_of_server_held_elsewhere(lab, network, client, port)
    answering = host_of_held_server(lab, network, client, 7, half_closed=True)
    successor = successor_of_held_host(lab, network, client)
    site, (server, targets) = Replicas(lab, network), start_server(lab)
    other = f"--port=9={start_server(lab)[1][7]}"
    first = site.start("first", f"--port=7={targets[7]}", f"--port=8={targets[8]}", other)
    assert first.address == site.address
    standby = site.start("standby", "--standby")
    eventually(lambda: service_of(standby).get("standing_by"))
    # A visitor to another user's server excuses nothing.
    lab.enter_context(client.connect(site.address, 9))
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
