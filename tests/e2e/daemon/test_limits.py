"""At a limit, a connection is served or gets the error that names the cause: never a false yes."""

import resource
import socket
import struct
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException

import pytest
from harness import BINARY, PATIENCE, SocksError, echo, eventually, read_exactly, run

FEW_FILES = ["prlimit", "--nofile=128"]
GENERAL, BUSY = 0x01, 0x06


def outcomes(lab, client, address, users, keep=None):
    """One connection for each, all at once. Those that are served stay open."""

    def visit(user):
        try:
            stream = client.connect(address, 7, user)
        except SocksError as error:
            return error.code
        except ConnectionError:
            return "turned away"
        lab.enter_context(stream)
        try:
            stream.sendall(b"ping")
            assert read_exactly(stream, 4) == b"ping"
        except ConnectionError:
            return "success, and then a reset"
        if keep is not None:
            keep.append(stream)
        return "served"

    with ThreadPoolExecutor(len(users)) as pool:
        return Counter(pool.map(visit, users))


def visitors(count, apart):
    return [f"visitor{number}" if apart else None for number in range(count)]


@pytest.mark.parametrize("apart", [False, True], ids=["one session", "many sessions"])
def test_a_host_out_of_files_is_busy(lab, network, apart):
    host = lab.host(network, {7: lab.backend(echo)}, prefix=FEW_FILES)
    client, streams = lab.client(network), []
    seen = outcomes(lab, client, host.address, visitors(140, apart), streams)
    assert set(seen) == {"served", BUSY} and seen["served"] > 64, seen
    # A visit that met the host twice leaves room reserved, which is free again after 10 s.
    for number in range(4):
        time.sleep(10)
        users = [None, *(f"late{number}-{other}" for other in range(7))]
        late = outcomes(lab, client, host.address, users, streams)
        if "served" not in late:
            break
        assert set(late) <= {"served", BUSY}, late
    assert late == {BUSY: 8}
    assert client.ask("check", f"{host.address}:7")["error"] == "busy"
    assert host.log.read_text().count("limit of 128 open files") >= 1
    assert host.status()["services"][0]["reachable"]
    for stream in streams:
        stream.close()
    eventually(lambda: outcomes(lab, client, host.address, [None, "later"]) == {"served": 2})


@pytest.mark.parametrize("apart", [False, True], ids=["one session", "many sessions"])
def test_a_slow_backend_serves_late_or_is_busy(lab, network, apart):
    listener = socket.create_server(("127.0.0.1", lab.port()), backlog=5)

    def four_a_second():
        with listener, suppress(OSError):
            while True:
                stream = lab.enter_context(listener.accept()[0])
                # The host resets a dial that it has given up, which may just have got in.
                with suppress(ConnectionError):
                    stream.sendall(stream.recv(4))
                time.sleep(0.25)

    threading.Thread(target=four_a_second, daemon=True).start()

    @lab.callback
    def stop_accepting():
        # The thread may have closed it, when its last stream was closed under it.
        with suppress(OSError):
            listener.shutdown(socket.SHUT_RDWR)

    host = lab.host(network, {7: "127.0.0.1:%d" % listener.getsockname()[1]})
    seen = outcomes(lab, lab.client(network), host.address, visitors(100, apart))
    assert set(seen) <= {"served", BUSY} and seen["served"] >= 10, seen


def test_2000_connections_at_once_all_open(lab, network):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    host = lab.host(network, {7: lab.backend(echo)})
    client, name = lab.client(network), host.address.encode()
    # While it is paused they all wait for the same visit.
    host.pause()
    streams = [
        lab.enter_context(socket.create_connection(("127.0.0.1", client.socks_port), PATIENCE))
        for _ in range(2000)
    ]
    for stream in streams:
        stream.sendall(b"\5\1\0\5\1\0\3" + bytes([len(name)]) + name + b"\0\7")
    host.resume()
    assert Counter(read_exactly(stream, 12)[3] for stream in streams) == {0: 2000}
    for number, stream in enumerate(streams):
        stream.sendall(b"%4d" % number)
    assert [int(read_exactly(stream, 4)) for stream in streams] == list(range(2000))


@pytest.mark.parametrize(
    "method, body, headers",
    [("POST", b"a", {"Proxy-Connection": "keep-alive"}), ("GET", None, {})],
    ids=["post", "unkept"],
)
def test_a_server_that_answers_and_never_closes_does_not_fill_the_client(
    lab, network, method, body, headers
):
    over = threading.Event()
    lab.callback(over.set)

    def answer(stream):
        if stream.recv(4096):
            stream.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi")
            over.wait()

    address = lab.host(network, {80: lab.backend(answer)}).address
    client = lab.client(network, prefix=FEW_FILES)
    with closing(HTTPConnection("127.0.0.1", client.http_port, PATIENCE)) as proxy:
        for _ in range(140):
            try:
                proxy.request(method, f"http://{address}/", body, headers)
                with proxy.getresponse() as response:
                    got = response.getheader("Lanternhouse-Error") or response.read()
            except (OSError, HTTPException) as error:
                got = error
            assert got == b"hi"


@pytest.mark.parametrize("ending", ["close", "reset"])
def test_abandoned_uploads_do_not_fill_the_client_and_still_arrive(lab, network, ending):
    reads, arrived = threading.Event(), []
    lab.callback(reads.set)

    def stalled(stream):
        reads.wait()
        size = 0
        try:
            while more := stream.recv(1 << 16):
                size += len(more)
            arrived.append(("close", size))
        except ConnectionResetError:
            arrived.append(("reset", size))

    address = lab.host(network, {80: lab.backend(stalled)}).address
    other = lab.host(network, {7: lab.backend(echo)}).address
    # Room for 28 streams.
    client = lab.client(network, prefix=["prlimit", "--nofile=64"])

    def upload(_):
        sent = 0
        with suppress(SocksError, TimeoutError), client.connect(address) as stream:
            if ending == "reset":
                stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
            stream.settimeout(0.3)
            while True:
                sent += stream.send(bytes(1 << 16))
        return sent

    client.wait_until_ready()
    with ThreadPoolExecutor(2) as pool:
        sent = sorted(filter(None, pool.map(upload, range(40))))
    assert len(sent) > 24
    assert outcomes(lab, client, other, [None]) == {"served": 1}
    reads.set()
    eventually(lambda: len(arrived) == len(sent))
    assert {how for how, _ in arrived} == {ending}
    # A reset discards what the application's own kernel still had.
    assert ending == "reset" or sorted(size for _, size in arrived) == sent


def test_a_client_out_of_files_says_so_and_answers_status(lab, network):
    address = lab.host(network, {7: lab.backend(echo)}).address
    client, streams = lab.client(network, prefix=FEW_FILES), []
    seen = sum((outcomes(lab, client, address, [None], streams) for _ in range(140)), Counter())
    assert set(seen) == {"served", GENERAL} and seen["served"] > 64, seen
    assert b"client_full" in client.curl(f"http://{address}/", http=True).stdout
    refused = run("connect", "--state", client.state, f"{address}:7", status=1, input="")
    assert "open files" in refused.stderr
    assert set(outcomes(lab, client, address, 200 * [None])) <= {GENERAL, "turned away"}
    # Nor can connections that say nothing take the last files.
    for _ in range(200):
        lab.enter_context(socket.create_connection(("127.0.0.1", client.socks_port)))
    assert client.status()["streams"] == seen["served"]
    streams.pop().close()
    eventually(lambda: outcomes(lab, client, address, [None]) == {"served": 1})


def test_a_forward_out_of_files_resets_and_says_why(lab, network, client):
    target, port = lab.host(network, {7: lab.backend(echo)}).address + ":7", lab.port()
    words = ["connect", "--state", client.state, target, "--listen", f"127.0.0.1:{port}"]
    process = subprocess.Popen([*FEW_FILES, BINARY, *words], stdout=-1, stderr=-1)
    lab.enter_context(process)
    lab.callback(process.kill)
    process.stdout.readline()
    served = 0
    with pytest.raises(ConnectionError):
        for served in range(100):
            stream = lab.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE))
            stream.sendall(b"ping")
            read_exactly(stream, 4)
    assert served > 32
    assert any(b"limit of open files" in line for line in process.stderr)
