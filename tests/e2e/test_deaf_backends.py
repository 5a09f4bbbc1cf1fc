"""Backends that accept nothing, on a host with no health check."""

import os
import signal
import socket
import subprocess
import sys
import time

from harness import eventually, read_exactly
from harness.replicas import Replicas, service_of, visit
from harness.servers import running

ONE_AT_A_TIME = """
import contextlib, socket, sys, time
server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print(flush=True)
while True:
    with server.accept()[0] as stream, contextlib.suppress(OSError):
        while block := stream.recv(99):
            stream.sendall(block)
            while block == b"+":
                time.sleep(1)
                stream.sendall(block)
"""


def start_server(lab):
    port = lab.port()
    words = [sys.executable, "-c", ONE_AT_A_TIME, str(port)]
    server = lab.enter_context(running(*words, stdout=subprocess.PIPE))
    lab.callback(server.send_signal, signal.SIGCONT)
    server.stdout.readline()
    return server, f"127.0.0.1:{port}"


def host_of_held_server(lab, network, client, half_closed):
    """One visitor holds its only worker, by silence or by a long answer, and another waits."""
    held = lab.host(network, {7: start_server(lab)[1]})
    holder = lab.enter_context(client.connect(held.address, 7))
    request = b"+" if half_closed else b"x"
    holder.sendall(request)
    assert read_exactly(holder, 1) == request
    if half_closed:
        holder.shutdown(socket.SHUT_WR)
    lab.enter_context(client.connect(held.address, 7)).sendall(b"x")
    return held


def test_a_frozen_backend_yields_and_one_that_a_visitor_holds_does_not(lab, network, client):
    held = host_of_held_server(lab, network, client, half_closed=False)
    answering = host_of_held_server(lab, network, client, half_closed=True)
    site, (server, target) = Replicas(lab, network), start_server(lab)
    first = site.start("first", f"--port=7={target}")
    assert first.address == site.address
    standby = site.start("standby", "--standby")
    eventually(lambda: service_of(standby).get("standing_by"))
    server.send_signal(signal.SIGSTOP)
    os.waitpid(server.pid, os.WUNTRACED)
    # So that the held one would be found first.
    time.sleep(7)
    with client.connect(site.address, 7) as waiting:
        waiting.sendall(b"x")
        eventually(lambda: "accepted no connection" in service_of(first).get("unwell", ""))
        eventually(lambda: visit(client, site.address).by == "standby")
        assert "unwell" not in service_of(held)
        assert "unwell" not in service_of(answering)
        server.send_signal(signal.SIGCONT)
        assert read_exactly(waiting, 1) == b"x"
    eventually(lambda: visit(client, site.address).by == "first")
