"""docs/guides/developer.md, and the edges of what it promises."""

import json
import shlex
import subprocess
import sys
import urllib.request

import pytest
from harness import BINARY, Backend, Host, Site, echo, eventually, read_exactly, run
from harness.guides import Guide
from harness.program import ROOT
from harness.servers import running


class Control:
    def __init__(self, host):
        self.socket = host.control()

    def send(self, **request):
        self.socket.sendall(json.dumps(request).encode() + b"\n")

    def answer(self):
        with self.socket.makefile() as lines:
            return json.loads(lines.readline())

    def ask(self, **request):
        self.send(**request)
        return self.answer()


def service(host, *words, **options):
    return run("service", *words, "--state", host.state, **options)


def names(host):
    return [each["name"] for each in json.loads(service(host, "list", "--json").stdout)["services"]]


def empty_host(lab, network, *flags):
    host = lab.host(network, {}, "--empty", *flags)
    eventually(lambda: "services" in host.status())
    return host


def test_the_developer_guide(lab, network, client):
    folder = lab.folder("app")
    words = {"./host": folder / "state", "python3 examples": f"{sys.executable} {ROOT}/examples"}
    guide = Guide("developer.md", folder, words)
    # The harness adds the same --state.
    flags = [word for word in shlex.split(guide.take(""))[1:] if "state" not in word]
    host = lab.own(Host(folder, [*flags, "--network", network.file]))
    eventually(lambda: host.status().get("healthy"))

    lab.callback(Backend(Site({"/": b"wiki"}), folder / "wiki.sock").stop)
    added, listed = guide.run("From the shell").splitlines()
    assert listed == f"{added} added reachable"
    assert client.get(added.split()[1]) == b"wiki"
    guide.run("From the shell")
    assert client.curl(f"http://{added.split()[1]}/").returncode != 0

    with running(*shlex.split(guide.take("From Python")), stdout=subprocess.PIPE) as example:
        assert client.get(example.stdout.readline().decode().strip()).startswith(b"Hello")
        example.kill()
    eventually(lambda: not names(host))

    control = Control(host)
    dialogue = guide.take("The requests").replace("…", "")
    lines = [json.loads(line[2:]) for line in dialogue.splitlines()]
    address = ""
    for request, expected in zip(lines[::2], lines[1::2]):
        answer = control.ask(**request)
        address = address or answer["address"]
        assert json.loads(json.dumps(answer).replace(address, "")) == expected
    assert not guide.untaken()


def test_an_ephemeral_service_leaves_no_trace_and_ends_with_its_connection(lab, network, client):
    port = lab.port()
    host = empty_host(lab, network, "--metrics", f"127.0.0.1:{port}", "--log-level", "debug")
    control, key = Control(host), "5a" * 32
    request = dict(command="add", name="whisper", ports={80: lab.backend(echo).target}, key=key)
    added = control.ask(**request, ephemeral=True)
    assert "look local" in added["warning"]
    stream = client.connect(added["address"])
    stream.sendall(b"ping")
    assert read_exactly(stream, 4) == b"ping"

    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    written = direct.open(f"http://127.0.0.1:{port}/metrics").read()
    assert b"lanternhouse_services 1\n" in written
    for file in host.state.parent.rglob("*"):
        written += file.name.encode() + (file.read_bytes() if file.is_file() else b"")
    for secret in (b"whisper", key.encode(), bytes.fromhex(key), added["address"][:56].encode()):
        assert secret not in written

    control.socket.close()
    with pytest.raises(ConnectionResetError):
        stream.recv(1)
    assert Control(host).ask(**request)["address"] == added["address"]
    client.connect(added["address"], user="again").close()


def test_a_connection_ends_only_its_own_service(lab, network):
    host = empty_host(lab, network)
    first, second = Control(host), Control(host)
    request = dict(command="add", name="a", ports={80: "unix:a"}, framed=True, ephemeral=True)
    assert "address" in first.ask(**request)
    assert "already" in second.ask(**request)["message"]
    assert "removed" in second.ask(command="remove", name="A")
    assert "address" in second.ask(**request)
    first.socket.close()
    assert names(host) == ["a"]


def test_the_command_keeps_a_name_s_address_or_takes_a_key(lab, network, tmp_path):
    host = empty_host(lab, network)
    first = service(host, "add", "a", "--port=80=unix:a", "--framed").stdout
    service(host, "remove", "a")
    assert service(host, "add", "a", "--port=80=unix:a", "--framed").stdout == first

    address = run("service", "key", "b", "--state", tmp_path / "vault").stdout
    flags = ["--port=80=unix:a", "--framed", "--key", tmp_path / "vault/keys/b.key", "--ephemeral"]
    command = [BINARY, "service", "add", "b", "--state", host.state, *flags]
    with running(*command, stdout=subprocess.PIPE) as adder:
        assert adder.stdout.readline().decode() == f"b {address}"
        assert names(host) == ["a", "b"]
    assert adder.returncode == 0
    eventually(lambda: names(host) == ["a"])
    assert [file.name for file in host.state.glob("keys/*")] == ["a.key"]


def test_the_command_takes_no_key_that_its_ledger_has_retired(lab, network, tmp_path):
    host, vault = empty_host(lab, network), tmp_path / "vault"
    for verb in "key", "retire":
        run("service", verb, "b", "--state", vault)
    flags = ["--port=80=unix:a", "--framed", "--key", vault / "keys/b.key", "--state", host.state]
    assert "is retired" in run("service", "add", "b", *flags, status=2).stderr
    assert names(host) == []


def test_bad_requests_are_refused_and_change_nothing(lab, network):
    host = lab.host(network, {80: "unix:a"})
    assert host.address
    control = Control(host)
    good = dict(command="add", name="a", ports={80: "unix:a"}, framed=True)
    for request, complaint in [
        (good | {"ephemral": True}, "ephemral: unknown key"),
        (good | {"name": "../a"}, "a name is"),
        (good | {"name": {}}, "not a table"),
        (good | {"ports": {"0": "unix:a"}}, "65535"),
        (good | {"ports": []}, "'ports' is missing"),
        (good | {"key": "12"}, "64 hexadecimal"),
        (good | {"clients": ["12"]}, "private = true"),
        (good | {"name": "default"}, "already"),
        (dict(command="remove", name="default"), "configuration"),
        (dict(command="allow", name="default", client="b", key="09" + "00" * 31), "open to all"),
        (dict(command="revoke", name="default", client="b"), "no client"),
    ]:
        answer = control.ask(**request)
        assert answer["error"] == "usage" and complaint in answer["message"]
    assert names(host) == ["default"] and len(list(host.state.glob("keys/*"))) == 1


def test_add_does_not_answer_before_the_service_is_reachable(lab):
    network = lab.network()
    network.down()
    host = empty_host(lab, network)
    waiting = Control(host)
    waiting.send(command="add", name="a", ports={80: "unix:a"}, framed=True)
    eventually(lambda: names(host))
    service(host, "remove", "a")
    assert "before it was reachable" in waiting.answer()["message"]
