"""No fixed limit gives a wrong error, or none."""

import json
import resource
import socket
import tempfile

import pytest
from harness import PATIENCE, echo, eventually, read_exactly
from harness.machines import Machine


def allow_files(lab, count):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    if limits[1] < count:
        pytest.skip(f"needs {count} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    lab.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)


def test_a_listener_hears_of_every_service_of_a_large_host(lab, network):
    # Long names take fewer services. With no line, they put no load on the network.
    services = {f"{number:n>64}": {80: "127.0.0.1:1"} for number in range(6500)}
    host = lab.host_many(network, services, prefix=Machine(lab).prefix)
    eventually(lambda: len(host.status().get("services", [])) == len(services), "the services")
    with host.control() as stream, stream.makefile() as lines:
        stream.sendall(b'{"command": "events"}\n')
        while services:
            event = json.loads(lines.readline())
            assert "error" not in event
            services.pop(event.get("name"), None)


def test_a_client_with_many_control_connections_calls_no_idle_service_busy(lab, network):
    allow_files(lab, 4096)
    address, client = lab.host(network, {80: lab.backend(echo)}).address, lab.client(network)
    # Each `connect`, `run` or `browse` holds one.
    for _ in range(1024):
        stream = lab.enter_context(client.control())
        stream.sendall(b'{"command": "status"}\n')
        assert stream.recv(1)
    errors = [client.ask("check", address).get("error"), client.status().get("error")]
    assert errors in ([None, None], ["client_full", None])


def test_a_burst_of_connections_at_a_proxy_waits_or_is_told_client_full(lab, network):
    allow_files(lab, 16384)
    host = lab.host(network, {80: lab.backend(echo)})
    request = b"\5\1\0\5\1\0\3\x40" + host.address.encode() + b"\0\x50"
    path = lab.enter_context(tempfile.TemporaryDirectory()) + "/socks"
    doors = ["--socks", f"unix:{path}", "--framed", "--http", "off"]
    client = lab.daemon("client", "--network", network.file, *doors)
    eventually(lambda: "ready" in client.lines(), "the client to be ready")
    host.pause()
    lab.callback(host.kill)
    reset = 0
    for _ in range(8300):
        stream = lab.enter_context(socket.socket(socket.AF_UNIX))
        stream.settimeout(PATIENCE)
        stream.connect(path)
        try:
            stream.sendall(request)
            assert read_exactly(stream, 2) == b"\5\0"
        except (ConnectionError, EOFError):
            reset += 1
    client.kill()
    assert reset == 0
