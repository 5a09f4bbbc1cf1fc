"""The programs that people already have, and what a chat program needs."""

import json
import os
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import PATIENCE, SocksError, echo, eventually, read_all, read_exactly, run
from harness.machines import Machine
from harness.servers import running


def curl(*words, prefix=(), **options):
    command = [*prefix, "curl", "-qsS", "--noproxy", "", *words]
    return subprocess.run([str(word) for word in command], capture_output=True, **options)


def test_socks4a_torsocks_and_http_at_the_wrong_port(lab, network, client, tmp_path):
    url = f"http://{lab.host(network, {80: lab.site({'/': b'hello'})}).address}/"
    proxy = f"127.0.0.1:{client.socks_port}"
    assert curl("--socks4a", proxy, url).stdout == b"hello"
    assert curl("--socks4a", proxy, "http://example.org/").returncode == 97
    assert curl("--socks4", proxy, "http://10.192.0.1/").returncode == 97
    torsocks = ["torsocks", "--port", client.socks_port]
    assert curl(url, prefix=torsocks).stdout == b"hello"
    assert curl(url, prefix=[*torsocks, "--isolate"]).stdout == b"hello"
    for other in ("http://example.org/", "http://10.192.9.9/"):
        assert curl(other, prefix=torsocks).returncode in (6, 7)
    assert b"This port is a SOCKS proxy" in curl("--proxy", f"http://{proxy}", url).stdout


def test_proxies_on_unix_sockets_need_protocols_that_notice_a_cut(lab, network):
    site = lab.site({"/": b"hello"})
    address = lab.host(network, {80: site, 81: site}).address
    folder = Path(lab.enter_context(tempfile.TemporaryDirectory()))
    flags = [f"--{name}=unix:{folder}/{name}" for name in ("socks", "http")]
    for flag in flags:
        words = ["client", "--network", network.file, "--state", lab.folder("client"), flag]
        assert "--framed" in run(*words, status=2).stderr
    client = lab.daemon("client", "--network", network.file, *flags, "--framed")

    def pages(port):
        eventually(client.lines, "the client")
        url = f"http://{address}:{port}/"
        ways = [
            ["--proxy", f"socks5h://localhost{folder}/socks"],
            ["--unix-socket", folder / "http", "--request-target", url],
        ]
        return [curl("--fail", *way, url).stdout for way in ways]

    assert pages(80) == pages(81) == [b"hello"] * 2
    assert client.status()["socks"] == f"unix:{folder}/socks"


WEBSOCKET_SERVER = """
import asyncio, sys, websockets
async def greet_and_echo(socket):
    await socket.send("hi")
    async for message in socket:
        await socket.send(message)
async def main():
    async with websockets.serve(greet_and_echo, "127.0.0.1", int(sys.argv[1])):
        print(flush=True)
        await asyncio.Future()
asyncio.run(main())
"""


def test_a_websocket_needs_no_connect(lab, network, client):
    port = lab.port()
    command = ["/usr/bin/python3", "-c", WEBSOCKET_SERVER, port]
    lab.enter_context(running(*command, stdout=subprocess.PIPE)).stdout.readline()
    address = lab.host(network, {80: f"127.0.0.1:{port}"}).address
    stream = lab.enter_context(socket.create_connection(("127.0.0.1", client.http_port), PATIENCE))
    stream.sendall(
        f"GET ws://{address}/ HTTP/1.1\r\nConnection: keep-alive, Upgrade\r\nUpgrade: WebSocket\r\n"
        f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
    )
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += read_exactly(stream, 1)
    assert head.startswith(b"HTTP/1.1 101 ") and b"Upgrade: websocket\r\n" in head
    assert read_exactly(stream, 4) == b"\x81\x02hi"
    for word in (b"one", b"two"):
        stream.sendall(b"\x81\x83" + bytes(4) + word)
        assert read_exactly(stream, 5) == b"\x81\x03" + word


def test_a_backends_name_is_looked_up_off_the_loop_again_and_at_every_address(lab):
    machine = Machine(lab)
    network = lab.network(relays=12, authorities=1, prefix=machine.prefix)
    folder = lab.folder("etc")
    (folder / "hosts").write_text("")
    # A name server that never answers.
    (folder / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:3 attempts:1\n")
    deaf = "import socket,time;s=socket.socket(2,2);s.bind(('127.0.0.1',53));time.sleep(999)"
    lab.enter_context(running(*machine.prefix, "/usr/bin/python3", "-c", deaf))
    mounts = "".join(f"mount --bind {file} /etc/{file.name};" for file in folder.iterdir())
    prefix = [*machine.prefix, "unshare", "--mount", "sh", "-ec", mounts + 'exec "$@"', "sh"]
    ports = {80: lab.site({"/": b"hello"}, unix=True), 81: "wiki.test:8000"}
    host = lab.host(network, ports, prefix=prefix)
    client = lab.client(network, prefix=machine.prefix)

    def error(port):
        return client.ask("check", f"{host.address}:{port}").get("error")

    assert (error(80), error(81)) == (None, "refused")
    (folder / "hosts").write_text("127.0.0.2 wiki.test\n127.0.0.3 wiki.test\n")
    serve = [*machine.prefix, "/usr/bin/python3", "-m", "http.server", 8000, "--bind"]
    for address in ("127.0.0.3", "127.0.0.2", "127.0.0.4"):
        if address == "127.0.0.4":
            (folder / "hosts").write_text("127.0.0.4 wiki.test\n")
        with running(*serve, address, cwd=folder):
            eventually(lambda: error(81) is None, f"the backend at {address}")
        eventually(lambda: error(81) == "refused", "it to be down")


class Control:
    def __init__(self, lab, daemon):
        self._file = lab.enter_context(daemon.control()).makefile("rw")
        lab.enter_context(self._file)
        self.seen = []

    def send(self, **request):
        print(json.dumps(request), file=self._file, flush=True)

    def until(self, **fields):
        while not (found := [line for line in self.seen if fields.items() <= line.items()]):
            self.seen.append(json.loads(self._file.readline()))
        return found[0]


def test_a_chat_program_has_ids_events_keys_and_its_callers(lab, network):
    host = lab.daemon("serve", "--network", network.file, "--empty")
    client = lab.client(network)
    eventually(lambda: host.status().get("role"), "the host")
    ours, theirs = Control(lab, host), Control(lab, client)
    ours.send(command="events")
    ours.until(event="healthy")
    ports = {"7": {"backend": lab.backend(echo).target, "client-header": True}}
    ours.send(command="add", id="slow", name="chat", ports=ports, private=True, ephemeral=True)
    ours.send(command="list", id=2)
    ours.send(command="nothing", id=3)
    address = ours.until(id="slow")["address"]
    assert [line["id"] for line in ours.seen if "id" in line] == [2, 3, "slow"]
    assert ours.until(id=3)["error"] == "unknown_command"
    ours.until(event="reachable", name="chat", address=address)

    with pytest.raises(SocksError):
        client.connect(address, 7)
    theirs.send(command="key", id=1, address=address)
    key = theirs.until(id=1)["key"]
    assert run("client", "key", "--state", client.state, address).stdout == key + os.linesep
    ours.send(command="allow", id=4, name="chat", client="bob", key=key)
    ours.until(id=4, published=True)
    with client.connect(address, 7) as stream:
        stream.sendall(b"hello")
        stream.shutdown(socket.SHUT_WR)
        assert read_all(stream) == f"CLIENT {key}\r\nhello".encode()
    ours.send(command="remove", name="chat")
    ours.until(event="removed", name="chat")
