"""The command line, configuration files, the control socket, and daemons' manners."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
from contextlib import suppress

import pytest

from harness import BINARY, PATIENCE, ask, eventually, read_all, run


def refusal(*arguments, status=2, **options):
    """The one line with which a command fails."""
    result = run(*arguments, status=status, **options)
    assert result.stdout == ""
    (line,) = result.stderr.splitlines()
    return line


@pytest.fixture
def network_file(lab, tmp_path):
    """A network whose one authority never runs."""
    advertise = f"--advertise=127.0.0.1:{lab.port()}"
    card = tmp_path / "one.card"
    card.write_text(run("authority", "init", "--state", tmp_path / "authority", advertise).stdout)
    file = tmp_path / "network.toml"
    file.write_text(run("network", "create", card).stdout)
    return file


@pytest.fixture
def relay(lab, network_file):
    port = lab.port()
    daemon = lab.daemon("relay", "--network", network_file, "--listen", f"127.0.0.1:{port}")
    daemon.port = port
    eventually(lambda: "role" in daemon.status(), "the relay to answer")
    return daemon


def test_every_command_has_help_with_an_example():
    names = re.findall(r"^  (\w+(?: \w+)?)  +[A-Z]", run("--help").stdout, re.M)
    assert {"relay", "serve", "client", "testnet up", "network create", "fetch"} <= set(names)
    for name in names:
        text = run(*name.split(), "--help").stdout
        assert f"lanternhouse {name}" in text.partition("Example:")[2], name
        assert "--config" in text


@pytest.mark.parametrize(
    "words, cause",
    [
        ("", "no command"),
        ("rely", "unknown command 'rely'"),
        ("testnet", "up, status"),
        ("testnet up", "DIR is required"),
        ("testnet up net --relays many", "--relays: 'many' is not a whole number"),
        ("testnet up net --relays 3", "from 12"),
        ("testnet up net --period soon", "--period: 'soon'"),
        ("testnet up net --period 1s", "period"),
        ("testnet up net --base-port 65530", "65535"),
        ("testnet up net --advertise-offset 5", "--advertise-offset"),
        ("testnet down nowhere", "holds no test network"),
        ("relay --colour blue", "--colour"),
        ("relay --listen", "--listen"),
        ("relay", "--advertise or --listen is required"),
        ("relay --listen 127.0.0.1", "is not HOST:PORT"),
        ("relay --listen 127.0.0.300:1", "is not HOST:PORT"),
        ("relay --listen localhost:70000", "70000"),
        ("relay --listen 0.0.0.0:1", "--advertise"),
        ("relay --listen 127.0.0.1:1 --bandwidth fast", "--bandwidth: 'fast' is not a rate"),
        ("relay --listen 127.0.0.1:1 --state a --state b", "--state: takes one value"),
        ("relay --listen 127.0.0.1:1 --network missing.toml", "missing.toml"),
        ("relay --config missing.toml", "missing.toml"),
        ("relay --config .", "directory"),
        ("share --state= missing.pdf", "cannot read"),
        ("status --log-level loud", "--log-level"),
        ("network create missing.card", "missing.card"),
        ("authority init", "--advertise is required"),
    ],
)
def test_a_mistake_gets_one_line_that_names_it(words, cause, tmp_path):
    assert cause in refusal(*words.split(), cwd=tmp_path)
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


@pytest.mark.parametrize("words", ["authority init --advertise 127.0.0.1:1", "service key tips"])
def test_output_that_is_lost_fails_the_command(words, tmp_path):
    full = ["sh", "-c", 'exec "$@" >/dev/full', "sh"]
    result = run(*words.split(), "--state", tmp_path / "state", prefix=full, status=1)
    assert "cannot write the output: No space left" in result.stderr


@pytest.mark.parametrize(
    "content, cause",
    [
        (b'# A relay\n\nlisen = "127.0.0.1:1"\n', r"relay.toml:3: .*lisen"),
        (b'family = "ours"\nlisten = "nowhere"\n', r"relay.toml:2: .*'nowhere' is not HOST:PORT"),
        (b"\nlisten = 127.0.0.1:1\n", r"relay.toml:2"),
        (b"[listen]\nport = 1\n", r"relay.toml:1: .*table"),
        (bytes(range(256)), r"relay.toml"),
    ],
)
def test_a_mistake_in_a_file_is_named_with_its_line(content, cause, tmp_path):
    (tmp_path / "relay.toml").write_bytes(content)
    assert re.search(cause, refusal("relay", "--config", tmp_path / "relay.toml"))


def test_a_file_saved_on_windows_works_and_flags_override_it(tmp_path):
    config = tmp_path / "init.toml"
    config.write_bytes(b'\xef\xbb\xbfstate = "ours"\r\nadvertise = " 127.0.0.1:7001 "\r\n')
    assert "127.0.0.1:7001" in run("authority", "init", "--config", config).stdout
    assert (tmp_path / "ours" / "keys").is_dir()
    card = run("authority", "init", "--config", config, "--advertise", "[::1]:7002").stdout
    assert "[::1]:7002" in card and "7001" not in card


def test_state_and_network_default_to_the_xdg_folders(lab, network_file, tmp_path):
    (tmp_path / "config/lanternhouse").mkdir(parents=True)
    shutil.copy(network_file, tmp_path / "config/lanternhouse")
    env = os.environ | {f"XDG_{k.upper()}_HOME": str(tmp_path / k) for k in ("config", "state")}
    with subprocess.Popen([BINARY, "relay", f"--listen=127.0.0.1:{lab.port()}"], env=env) as relay:
        try:
            eventually(lambda: "role: relay" in run("status", env=env, status=None).stdout)
        finally:
            relay.terminate()
    assert relay.returncode == 0
    assert (tmp_path / "state/lanternhouse/relay/keys").is_dir()


def test_failures_are_json_when_asked(relay, tmp_path):
    assert ask("status", tmp_path)["error"] == "not_running"
    assert relay.ask("publish")["error"] == "unknown_command"
    assert json.loads(run("status", "--json", "--wrong", status=2).stdout)["error"] == "usage"


def test_an_unwell_daemon_says_why(relay):
    status = relay.status()
    assert status["healthy"] is False and status["trouble"]
    assert "healthy: no" in run("status", "--state", relay.state).stdout


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_stops_a_daemon_cleanly(relay, number):
    relay.signal(signal.SIGHUP)
    with relay.control():
        assert relay.status()["role"] == "relay"
        relay.signal(number)
        assert relay.wait() == 0
    assert relay.status()["error"] == "not_running"


def test_a_state_folder_has_one_user_and_a_version(lab, relay, network_file):
    second = ["relay", "--network", network_file, "--listen", f"127.0.0.1:{lab.port()}"]
    assert "in use" in refusal(*second, "--state", relay.state, status=1)
    assert relay.status()["role"] == "relay"
    relay.kill()
    assert relay.status()["error"] == "not_running"
    (relay.state / "version").write_text("lanternhouse state 2\n")
    assert "later version" in refusal(*second, "--state", relay.state, status=1)


def test_a_taken_port_is_named(relay, network_file, tmp_path):
    listen = f"127.0.0.1:{relay.port}"
    flags = ["--network", network_file, "--state", tmp_path / "second", "--listen", listen]
    assert listen in refusal("relay", *flags, status=1)


def test_a_status_of_another_release_is_no_crash(lab):
    state = lab.enter_context(tempfile.TemporaryDirectory())
    path = f"{state}/control.sock"
    listener = lab.enter_context(socket.create_server(path, family=socket.AF_UNIX))

    def answer():
        with listener.accept()[0] as stream:
            stream.recv(1 << 16)
            stream.sendall(b'{"height": 1}\n')

    threading.Thread(target=answer, daemon=True).start()
    assert "another release" in refusal("network", "status", "--state", state, status=1)


def test_the_control_socket_answers_each_line_in_order(relay):
    deep = b'{"command":"status","x":' + b"[" * 20_000 + b"]" * 20_000 + b"}"
    good = b'{"command": "status"}'
    lines = [good, b"\xff{", b"[]", b'{"command": 1}', deep, b'{"command": "x"}', good]
    with relay.control() as stream:
        stream.sendall(b"\r\n".join(lines))
        stream.shutdown(socket.SHUT_WR)
        errors = [json.loads(line).get("error") for line in read_all(stream).splitlines()]
    assert errors == [None, "usage", "usage", "usage", "usage", "unknown_command", None]

    with relay.control() as stream, stream.makefile() as answers:
        stream.sendall(b" " * 70_000)
        assert "64 KiB" in json.loads(answers.readline())["message"]


def test_garbage_closes_the_link_and_not_the_node(lab, network, client):
    noise = random.Random(1)
    nodes = [*network.relays()[:3], network.authorities()[0]]
    for node in nodes:
        for size in (0, 1, 33, 97, 1024, 100_000):
            with socket.create_connection(("127.0.0.1", node.port), PATIENCE) as stream:
                with suppress(ConnectionError):
                    stream.sendall(noise.randbytes(size))
                    if size >= 1024:
                        read_all(stream)
    assert all(network.node(node.name).pid == node.pid for node in nodes)
    host = lab.host(network, {80: lab.site({"/": b"still here"})})
    assert client.get(host.address) == b"still here"


def test_a_copy_of_the_binary_needs_only_the_c_library(tmp_path):
    copy = shutil.copy(BINARY, tmp_path)
    needed = set(re.findall(r"(\S+)\.so\S* =>", subprocess.check_output(["ldd", copy], text=True)))
    if b"__asan_init" in BINARY.read_bytes():
        pytest.skip("a sanitized build links its runtime")
    # All three are the GNU C library, and come in one package.
    assert {"libc"} <= needed <= {"libc", "libm", "libresolv"}
    assert subprocess.check_output([copy, "--version"], env={}).startswith(b"lanternhouse ")
