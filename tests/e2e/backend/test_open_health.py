"""Open bugs: a host fails a backend that is serving, or misses one that is frozen or behind."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import SocksError, eventually, known_issue, promised, read_exactly, run, wrong_by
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
    input()
    print("freezing")
    os.kill(os.getpid(), signal.SIGSTOP)
    input()
"""
UPLOAD = b"POST / HTTP/1.1\r\nContent-Length: 400000\r\n\r\n" + bytes(400_000)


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
        with promised():
            assert "does not answer" not in ailment
        time.sleep(1)


@known_issue
def test_a_download_from_a_second_port_fails_no_health_check(lab, network, client):
    first, second = one_worker_at_two_ports(lab)
    host = lab.host(network, {80: first, 81: second}, "--health", "80=/health")
    expect_well_during(begin_download(lab, client, host, 81), host)


@known_issue
def test_a_download_fails_no_health_check_that_a_reload_adds(lab, network, client):
    target = one_worker_at_two_ports(lab)[0]
    host = lab.host_many(network, {"default": {80: target}})
    download = begin_download(lab, client, host, 80)
    config = host.state.parent / "host.toml"
    checked = f'{{ backend = "{target}", health = "/health" }}'
    config.write_text(config.read_text().replace(f'"{target}"', checked))
    run("reload", "--state", host.state)
    expect_well_during(download, host)


def published_server(lab, client):
    target = f"127.0.0.1:{lab.port()}"
    server = Talk(lab, client, "--publish", f"8080={target}", "--", *python(WEB_SERVER))
    assert server.hear() == "listening"
    return server, target


def upload(stream):
    """For ten seconds at most."""

    def send():
        with stream, suppress(OSError):
            stream.settimeout(10)
            stream.sendall(UPLOAD)
            stream.recv(1)

    threading.Thread(target=send, daemon=True).start()


@known_issue
def test_a_health_check_finds_a_frozen_published_server_among_uploads(lab, network, client):
    server, target = published_server(lab, client)
    host = lab.host(network, {80: target}, "--health", "80=/health")
    kept = [lab.enter_context(client.connect(host.address)) for _ in range(9)]
    for stream in kept:
        stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert read_exactly(stream, 12) == b"HTTP/1.1 200"
        stream.recv(99)
    assert server.ask() == "freezing"
    for stream in kept:
        upload(stream)
        time.sleep(1)
    ailment = service_of(host).get("unwell")
    host.kill()
    with promised():
        assert ailment


@known_issue
def test_a_frozen_published_server_is_found_with_no_health_check(lab, network, client):
    server, target = published_server(lab, client)
    hurried = wrong_by(0) | {"FAKETIME": "+0 x3", "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
    host = lab.host(network, {80: target}, env=hurried)
    assert client.get(host.address) == b""
    assert server.ask() == "freezing"
    lab.enter_context(client.connect(host.address)).sendall(b"GET / HTTP/1.1\r\n\r\n")
    time.sleep(28)
    ailment = service_of(host).get("unwell", "")
    host.kill()
    with promised():
        assert "accepted no connection" in ailment


@known_issue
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
    with promised():
        assert refused
