"""`--health` and /healthz on one host. test_several_hosts.py has what other hosts then do."""

import os
import signal
import socket
import sys
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

import pytest
from harness import PATIENCE, SocksError, echo, eventually, read_all, read_exactly, run
from harness.replicas import Replicas, service_of, serving, visit
from harness.servers import running

# One connection at a time, with a short backlog.
ONE_WORKER = """
import http.server, sys
class Pages(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        size = 1 << 30 if self.path == "/large" else 2
        self.send_response_only(200)
        self.send_header("Content-Length", size)
        self.end_headers()
        for _ in range(0, size, 1 << 16):
            self.wfile.write(b"." * min(size, 1 << 16))
        print(self.path, flush=True)
    def do_PUT(self):
        for _ in range(int(self.headers["Content-Length"])):
            self.rfile.read(1)
        self.do_GET()
http.server.HTTPServer(("127.0.0.1", int(sys.argv[1])), Pages).serve_forever()
"""


def healthz(port, method="GET"):
    with socket.create_connection(("127.0.0.1", port)) as stream:
        stream.sendall(f"{method} /healthz HTTP/1.0\r\n\r\n".encode())
        head, _, body = read_all(stream).decode().partition("\r\n\r\n")
    return int(head.split()[1]), body.strip()


@pytest.mark.parametrize("unix", [False, True])
def test_healthz_follows_a_backend_that_fails_hangs_and_dies(lab, network, client, unix):
    site, port = Replicas(lab, network), lab.port()
    host = site.start("a", "--health=80=/health", f"--metrics=127.0.0.1:{port}", unix=unix)
    origin = site.origins["a"]

    def becomes(reason):
        wanted = (503, f"service 'default': the backend of port 80 {reason}")
        eventually(lambda: healthz(port) == (wanted if reason else (200, "ok")), reason)

    assert host.address == site.address
    becomes("")
    assert healthz(port, "HEAD") == (200, "")
    origin.health = 500
    becomes("fails its health check: it answers 500")
    assert not host.status()["healthy"]
    # With no other host, it goes on giving what its backend does.
    assert visit(client, site.address).by == "a"
    origin.health = 429
    becomes("")
    origin.hang()
    becomes("fails its health check: it does not answer")
    origin.wake()
    becomes("")
    origin.backend.stop()
    becomes("is down")
    assert visit(client, site.address).error == "SocksError('SOCKS reply 05')"
    origin.backend.start()
    becomes("")
    assert visit(client, site.address).by == "a"


def test_status_is_healthy_as_soon_as_a_backend_is_back(lab, network):
    backend = lab.site({})
    host = lab.host(network, {80: backend})
    assert host.address
    for _ in range(3):
        backend.stop()
        eventually(lambda: "unwell" in service_of(host))
        backend.start()
        back = eventually(lambda: (now := service_of(host))["ports_down"] == [] and now)
        assert "unwell" not in back


def test_a_probe_begins_as_its_ports_connections_do_and_is_reloaded(lab, network):
    requests = []

    def record(stream):
        requests.append(stream.recv(1000))
        stream.sendall(b"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n")

    by_name = lab.backend(record).target.replace("127.0.0.1", "localhost")
    config = lab.folder("config") / "host.toml"
    table = f'backend = "{by_name}", proxy-header = true, health = "/up?a=B"'
    config.write_text(f'[[service]]\nname = "default"\nports.80 = {{ {table} }}')
    host = lab.host(network, {}, "--config", config)
    address = host.address
    eventually(lambda: len(requests) > 2 and host.status()["healthy"])
    lines = requests[0].decode().split("\r\n")
    assert lines[0].startswith("PROXY TCP6 fd00:")
    assert lines[1:3] == ["GET /up?a=B HTTP/1.1", f"Host: {address}"]
    config.write_text(config.read_text().replace("/up", "/other"))
    assert host.ask("reload")["reloaded"]
    eventually(lambda: b"GET /other?" in requests[-1])


def test_a_backend_that_speaks_no_http_fails(lab, network):
    greeter = lab.backend(lambda stream: (stream.sendall(b"SSH-2.0-a\r\n\r\n"), stream.recv(999)))
    host = lab.host(network, {}, "--empty")
    eventually(lambda: host.status().get("healthy"))
    words = ["--state", host.state, f"--port=22={greeter.target}", "--health=22=/"]
    run("service", "add", "ssh", *words)
    eventually(lambda: "does not answer in HTTP/1" in service_of(host).get("unwell", ""))


# Longer than a hang takes to be found.
PAUSE_S = 8
IDLE = {"nothing": b"", "an idle connection": b"GET / HTTP/1.1\r\n\r\n"}
HOLDS = {
    "half a head": b"GET / HTTP/1.1\r\nHost:",
    "half a body": b"PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n1",
    "an unread answer": b"GET /large HTTP/1.1\r\n\r\n",
    "that and half a body": b"GET /large HTTP/1.0\r\nContent-Length: 9\r\n\r\n",
    "that and a huge head": b"GET /large HTTP/1.0\r\nA: " + b"a" * 17000 + b"\r\n\r\n",
}


def host_one_worker(lab, network, *flags):
    """A host that is well, its server, and a count of the probes that this has answered."""
    port, log = lab.port(), lab.folder("server") / "log"
    output = lab.enter_context(log.open("w"))
    command = [sys.executable, "-c", ONE_WORKER, port]
    server = lab.enter_context(running(*command, stdout=output, stderr=output))
    lab.callback(server.send_signal, signal.SIGCONT)
    ports = {80: f"127.0.0.1:{port}", 81: f"localhost:{port}"}
    host = lab.host(network, ports, "--health=80=/health", *flags)
    eventually(lambda: host.status().get("healthy") and "checking" not in service_of(host))
    return host, server, lambda: log.read_text().count("/health")


@pytest.fixture
def one_worker(lab, network):
    return host_one_worker(lab, network)


def stays_well(host):
    time.sleep(PAUSE_S)
    assert "unwell" not in service_of(host)


def stall(stream, hold):
    stream.sendall((IDLE | HOLDS)[hold])
    if hold.startswith("that"):
        stream.shutdown(socket.SHUT_WR)


def stall_three(held, client, host, hold):
    for _ in range(3):
        with suppress(SocksError, OSError):
            stall(held.enter_context(client.connect(host.address)), hold)


@pytest.mark.parametrize("hold", IDLE)
def test_a_visitor_who_holds_the_only_worker_cannot_make_the_host_unwell(one_worker, client, hold):
    host, _, probes = one_worker
    with ExitStack() as held:
        for _ in range(2):
            stall_three(held, client, host, hold)
            before = probes()
            eventually(lambda: "unwell" in service_of(host) or probes() > before + 1)
            assert "unwell" not in service_of(host)


@pytest.mark.parametrize("hold", HOLDS)
def test_several_stalled_transfers_cannot_make_the_host_unwell(one_worker, client, hold):
    host, _, _ = one_worker
    with ExitStack() as held:
        for _ in range(2):
            stall_three(held, client, host, hold)
            stays_well(host)


@pytest.mark.parametrize("hold", HOLDS)
def test_a_transfer_that_pauses_is_neither_cut_nor_a_failure(one_worker, client, hold):
    host, _, _ = one_worker
    with client.connect(host.address) as stream:
        stall(stream, hold)
        stays_well(host)
        if hold.startswith("half"):
            stream.sendall(b"rest\r\n\r\n")
        assert read_exactly(stream, 15) == b"HTTP/1.1 200 OK"
        if b"/large" in HOLDS[hold]:
            # More than the buffers on its way hold.
            read_exactly(stream, 16 << 20)


@contextmanager
def paused_upload(client, address, port=80):
    with client.connect(address, port) as stream:
        stream.sendall(b"PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
        assert read_exactly(stream, 25) == b"HTTP/1.1 100 Continue\r\n\r\n"
        yield
        stream.sendall(b".")
        assert read_exactly(stream, 15) == b"HTTP/1.1 200 OK"


def test_a_probe_knows_of_visitors_to_another_spelling_of_its_backend(one_worker, client):
    host, _, _ = one_worker
    with paused_upload(client, host.address, 81):
        stays_well(host)


def test_a_probe_knows_of_the_visitors_of_other_loops(lab, network, client):
    host, _, _ = host_one_worker(lab, network, "--shared", "--loops=3")
    eventually(lambda: serving(host) == 3)
    with paused_upload(client, host.address):
        stays_well(host)
        assert "fails its health check" not in host.log.read_text()


def test_an_upload_to_the_only_worker_stops_no_replacement(lab, network, client):
    old, server, _ = host_one_worker(lab, network, "--drain=10m")
    with paused_upload(client, old.address):
        ports = {80: f"127.0.0.1:{server.args[-1]}"}
        new = lab.host(network, ports, "--health=80=/health", "--replace", state=old.state)
        eventually(lambda: "has taken this host's place" in old.log.read_text())
        stays_well(new)
    assert old.wait() == 0
    os.kill(server.pid, signal.SIGSTOP)
    eventually(lambda: "does not answer" in service_of(new).get("unwell", ""))


def test_a_replaced_process_that_still_drains_hides_no_hang(lab, network, client):
    site = Replicas(lab, network)
    flags = "--health=80=/health", f"--port=7={lab.backend(echo).target}", "--drain=10m"
    old = site.start("a", *flags)
    assert old.address and eventually(lambda: "checking" not in service_of(old))
    with client.connect(site.address, 7):
        new = site.replace(old, "a", *flags)
        eventually(lambda: new.status().get("pid") == new.pid)
        site.origins["a"].hang()
        eventually(lambda: "does not answer" in service_of(new).get("unwell", ""))
        assert old.running()


@pytest.mark.parametrize("filler", [1, 17000], ids=["plain", "huge head"])
def test_a_slow_upload_to_the_only_worker_is_neither_cut_nor_a_failure(one_worker, client, filler):
    host, _, _ = one_worker
    with client.connect(host.address) as stream:
        stream.sendall(b"PUT / HTTP/1.1\r\nA: %b\r\nContent-Length: 80\r\n\r\n" % (b"a" * filler))
        for _ in range(80):
            stream.sendall(b".")
            time.sleep(0.1)
        assert "unwell" not in service_of(host)
        assert read_exactly(stream, 15) == b"HTTP/1.1 200 OK"


def test_a_hang_is_found_under_load_and_cuts_no_waiting_request(one_worker, client):
    host, server, _ = one_worker
    over = threading.Event()

    def pester():
        with ExitStack() as held:
            while not over.wait(0.2):
                with suppress(SocksError, OSError):
                    held.enter_context(client.connect(host.address, user="pest")).sendall(b"G")

    os.kill(server.pid, signal.SIGSTOP)
    with client.connect(host.address) as waiting:
        waiting.sendall(b"GET / HTTP/1.0\r\n\r\n")
        pest = threading.Thread(target=pester)
        pest.start()
        try:
            eventually(lambda: "does not answer" in service_of(host).get("unwell", ""))
        finally:
            over.set()
            os.kill(server.pid, signal.SIGCONT)
            pest.join()
        assert read_all(waiting).endswith(b"\r\n\r\n..")


@pytest.mark.parametrize(
    "flags, why",
    [
        (["--port=80=127.0.0.1:1", "--health=/up"], "PORT=PATH"),
        (["--port=80=127.0.0.1:1", "--health=81=/up"], "no --port gives port 81"),
        (["--port=80=127.0.0.1:1", "--health=80=up"], "such as /health"),
        (["--port=80=127.0.0.1:1", "--health=80=/a\r\nB: c"], "percent-encoded"),
        (["--port=80=127.0.0.1:1", "--health=80=/a", "--health=80=/b"], "given twice"),
        (["--empty", "--health=80=/up"], "goes with --port"),
        (["--port=80=127.0.0.1:1", "--max-dials=80=0"], "4096"),
    ],
)
def test_a_mistaken_health_check_is_refused(network, tmp_path, flags, why):
    words = ["--network", network.file, "--state", tmp_path / "state"]
    assert why in run("serve", *words, *flags, status=2).stderr
    assert not (tmp_path / "state").exists()


def test_a_health_page_that_fails_once_and_hangs_keeps_no_visitor_out(lab, network, client):
    broken, refused, over = threading.Event(), threading.Event(), threading.Event()

    def serve(stream):
        path = stream.recv(1000).split()[1]
        if path == b"/health" and refused.is_set():
            return over.wait()
        fails = path == b"/health" and broken.is_set()
        if fails:
            refused.set()
        stream.sendall(b"HTTP/1.1 %d X\r\nConnection: close\r\n\r\nok" % (503 if fails else 200))
        while path == b"/feed" and not over.wait(0.1):
            stream.sendall(b".")

    host = lab.host(network, {80: lab.backend(serve)}, "--health=80=/health")
    lab.callback(over.set)
    with client.connect(host.address) as feed:
        feed.sendall(b"GET /feed HTTP/1.1\r\n\r\n")
        assert feed.recv(1)
        broken.set()
        assert refused.wait(PATIENCE)
        time.sleep(1)
        url = f"http://{host.address}/"
        eventually(lambda: client.curl(url, "--max-time", 5).stdout == b"ok", "a visit", 40)
