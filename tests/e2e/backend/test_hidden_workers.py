"""A host judges a backend whose workers are behind a second port, or behind `run --publish`."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import SocksError, echo, eventually, read_exactly, run, wrong_by
from harness.enclosed import Talk, python
from harness.replicas import service_of
from harness.servers import running

ONE_WORKER = """
    import contextlib, select, socket, sys
    servers = [socket.create_server(("127.0.0.1", int(sys.argv[1]) + n)) for n in (0, 1)]
    while True:
        server = select.select(servers, [], [])[0][0]
        with server.accept()[0] as stream, contextlib.suppress(OSError):
            endless = b"/endless" in stream.recv(9999)
            stream.sendall(b"HTTP/1.0 200 OK\\r\\n\\r\\n")
            while endless:
                stream.sendall(bytes(1 << 16))
"""
HALF_STUCK = """
    import socket, sys
    workers = [socket.create_server(("127.0.0.1", 8080), reuse_port=True) for _ in range(2)]
    print("listening")
    while True:
        workers[int(sys.argv[1])].accept()[0].close()
"""
WEB_SERVER = """
    import http.server, os, signal, threading
    class Page(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        def do_GET(self):
            self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
    http.server.ThreadingHTTPServer.request_queue_size = 128
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Page)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print("listening")
    if input() == "once idle":
        for thread in threading.enumerate()[2:]:
            thread.join()
    print("freezing")
    os.kill(os.getpid(), signal.SIGSTOP)
    input()
"""


def one_worker_at_two_ports(lab):
    port = lab.port(2)
    lab.enter_context(running(*python(ONE_WORKER, port)))
    return f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"


def begin_download(lab, client, host, port):
    eventually(lambda: client.curl(f"http://{host.address}/", "--fail").returncode == 0)
    stream = lab.enter_context(client.connect(host.address, port))
    stream.sendall(b"GET /endless HTTP/1.1\r\n\r\n")
    read_exactly(stream, 100)
    return stream


def expect_well_during(download, host):
    for _ in range(20):
        read_exactly(download, 200_000)
        ailment = service_of(host).get("unwell", "")
        assert "does not answer" not in ailment
        time.sleep(1)


def test_a_download_from_a_second_port_fails_no_health_check(lab, network, client):
    first, second = one_worker_at_two_ports(lab)
    host = lab.host(network, {80: first, 81: second}, "--health", "80=/health")
    expect_well_during(begin_download(lab, client, host, 81), host)


def test_a_download_fails_no_health_check_that_a_reload_adds(lab, network, client):
    target = one_worker_at_two_ports(lab)[0]
    host = lab.host_many(network, {"default": {80: target}})
    download = begin_download(lab, client, host, 80)
    config = host.state.parent / "host.toml"
    checked = f'{{ backend = "{target}", health = "/health" }}'
    config.write_text(config.read_text().replace(f'"{target}"', checked))
    run("reload", "--state", host.state)
    expect_well_during(download, host)


def published_server(lab, client, prefix=()):
    target = f"127.0.0.1:{lab.port()}"
    words = ["--publish", f"8080={target}", "--", *python(WEB_SERVER)]
    server = Talk(lab, client, *words, prefix=prefix)
    assert server.hear() == "listening"
    return server, target


def test_a_frozen_published_server_is_found_with_no_health_check(lab, network, client):
    hurried = wrong_by(0) | {"FAKETIME": "+0 x4", "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
    server, target = published_server(lab, client, ["env", *map("=".join, hurried.items())])
    host = lab.host(network, {80: target})
    assert client.get(host.address) == b""
    # One that still holds a connection may be serving it.
    assert server.ask("once idle") == "freezing"
    lab.enter_context(client.connect(host.address)).sendall(b"GET / HTTP/1.1\r\n\r\n")
    # These are 84 s by the hurried clock, and 2 s for the host to see the port closed.
    ailment = eventually(lambda: service_of(host).get("unwell"), "the freeze to be found", 23)
    host.kill()
    assert ailment == "the backend of port 80 is down"


@pytest.mark.parametrize("well", [0, 1])
def test_one_stuck_worker_closes_no_published_port(lab, client, well):
    hurried = wrong_by(0) | {"FAKETIME": "+0 x10", "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
    target = "127.0.0.1", lab.port()
    words = [f"--publish=8080=127.0.0.1:{target[1]}", "--", *python(HALF_STUCK, well)]
    server = Talk(lab, client, *words, prefix=["env", *map("=".join, hurried.items())])
    assert server.hear() == "listening"

    def visit():
        with suppress(ConnectionRefusedError):
            return lab.enter_context(socket.create_connection(target))

    eventually(visit)
    assert all(visit() for _ in range(20))
    time.sleep(10)
    assert visit()


def test_a_hang_is_found_beside_another_ports_busy_server(lab, network, client):
    unlocked = threading.Event()
    unlocked.set()
    lab.callback(unlocked.set)

    def page(stream):
        stream.recv(9999)
        unlocked.wait()
        stream.sendall(b"HTTP/1.0 200 OK\r\n\r\n")

    ports = {80: lab.backend(page), 7: lab.backend(echo)}
    host = lab.host(network, ports, "--health", "80=/health")
    eventually(lambda: client.curl(f"http://{host.address}/", "--fail").returncode == 0)

    def is_found_after_a_login():
        stream = lab.enter_context(client.connect(host.address, 7))
        stream.sendall(b"ping")
        read_exactly(stream, 4)
        unlocked.clear()
        time.sleep(0.3)
        return service_of(host).get("unwell")

    eventually(is_found_after_a_login)


def test_a_published_server_that_is_far_behind_is_busy(lab, network, client):
    server, target = published_server(lab, client)
    host = lab.host(network, {80: target})
    assert client.get(host.address) == b""
    assert server.ask() == "freezing"

    def is_refused(_):
        try:
            lab.enter_context(client.connect(host.address))
        except SocksError:
            return True
        return False

    # Twice its backlog.
    with ThreadPoolExecutor(256) as pool:
        refused = sum(pool.map(is_refused, range(256)))
    host.kill()
    assert refused
