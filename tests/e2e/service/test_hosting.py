"""`serve`: its configuration, its backends, and services that repair themselves."""

import hmac
import json
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Host, SocksError, echo, eventually, read_exactly, run


def service(host, name="default"):
    return next(each for each in host.status()["services"] if each["name"] == name)


def echoes(stream):
    stream.sendall(b"ping")
    return read_exactly(stream, 4) == b"ping"


def reply_to(client, address, port=80, user=None):
    try:
        client.connect(address, port, user).close()
    except SocksError as error:
        return error.code
    return 0


@pytest.mark.parametrize(
    "config, complaint",
    [
        ('name = "a"\nprots = { 80 = "127.0.0.1:1" }', "host.toml:3"),
        ('name = "../a"\nports = { 80 = "127.0.0.1:1" }', "a name is"),
        ('name = "a"\nports = { 0 = "127.0.0.1:1" }', "65535"),
        ('name = "a"\nports = { 80 = "/run/a.sock" }', "unix:PATH"),
        ('name = "a"\nports = { 80 = "127.0.0.1:1" }\naddress = "a.lantern"', "host.toml:4"),
        ('name = "a"\nports = { 80 = "127.0.0.1:1" }\nclients = ["00"]', "private = true"),
        *((f'name = "a"\nports.{port} = "unix:a"', "framed = true") for port in (22, 25, 80, 443)),
        ('name = "a"\nports.25 = { backend = "unix:a", framed = false }', "framed = true"),
    ],
)
def test_a_mistake_gets_one_line_and_leaves_nothing(tmp_path, network, config, complaint):
    (tmp_path / "host.toml").write_text(f"[[service]]\n{config}\n")
    flags = ["--network", network.file, "--config", tmp_path / "host.toml"]
    result = run("serve", *flags, "--state", tmp_path / "state", status=2)
    assert complaint in result.stderr and result.stderr.count("\n") == 1
    assert not (tmp_path / "state").exists()


def test_a_unix_backend_needs_a_protocol_that_notices_a_cut(lab, network, client):
    unix = lab.backend(echo, unix=True).target
    config = lab.folder("host") / "host.toml"
    config.write_text(
        f'[[service]]\nname = "a"\nports.7 = {{ backend = "{unix}", framed = true }}\n'
        f'[[service]]\nname = "b"\nframed = true\nports.7 = "{unix}"\n'
    )
    serve = ["serve", "--network", network.file]
    host = lab.own(Host(config.parent, [*serve, "--config", config]))
    added = ["service", "add", "--state", host.state, "c", f"--port=7={unix}"]
    for refused in (added, [*serve, f"--port=7={unix}", "--state", lab.folder("host")]):
        assert "--framed" in run(*refused, status=2).stderr
    for address in (*map(host.address_of, "ab"), run(*added, "--framed").stdout.split()[1]):
        with client.connect(address, 7) as stream:
            assert echoes(stream)


def test_a_named_address_needs_its_own_key(lab, network, tmp_path):
    address = lab.host(network, {80: "unix:a"}).address
    config = tmp_path / "host.toml"
    config.write_text(f'[[service]]\nname="a"\nports.80="127.0.0.1:1"\naddress="{address}"\n')
    flags = ["--network", network.file, "--config", config, "--state", tmp_path / "state"]
    assert "missing" in run("serve", *flags, status=2).stderr
    assert not (tmp_path / "state/keys/a.key").exists()


def test_status_and_publish(lab, network):
    host = lab.host(network, {80: lab.backend(echo)})
    address = host.address
    before = eventually(lambda: (now := service(host))["revision"] and now)
    assert before["reachable"] and before["address"] == address
    published = host.ask("publish")
    assert published["revision"] > before["revision"] and len(published["acknowledged_by"]) >= 3
    assert host.ask("publish", "other")["error"] == "usage"


def test_a_host_stays_healthy_while_it_publishes_again(lab, network):
    host = lab.host(network, {80: lab.backend(echo)})
    eventually(lambda: host.address and service(host)["revision"] and host.status()["healthy"])
    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(lambda: [host.ask("publish") for _ in range(10)])
        while not publishing.done():
            assert "under way" not in host.status().get("trouble", "")


@pytest.mark.parametrize("unix", [False, True])
def test_a_backend_sees_only_visitors_and_a_down_one_is_refused(lab, network, client, unix):
    backend = lab.backend(echo, unix)
    host = lab.host(network, {80: backend})
    with client.connect(host.address) as stream:
        assert echoes(stream)
    assert reply_to(client, host.address, 81) == 0x05

    backend.stop()
    assert reply_to(client, host.address, user="new") == 0x05
    assert service(host)["ports_down"] == [80]
    backend.start()
    eventually(lambda: host.status()["healthy"])
    with client.connect(host.address, user="newer") as stream:
        assert echoes(stream)
    assert len(backend.connections) == 2


def test_the_proxy_line_names_each_session(lab, network, client):
    backend = lab.backend(echo)
    host = lab.host_many(network, {"a": {80: backend}})
    address = host.address_of("a")
    ports = f'ports.80 = {{ backend = "{backend.target}", proxy-header = true }}'
    (host.state.parent / "host.toml").write_text(f'[[service]]\nname = "a"\n{ports}\n')
    host.signal(signal.SIGHUP)
    eventually(lambda: "reloaded" in host.log.read_text())

    def line(user):
        with client.connect(address, user=user) as stream:
            return stream.makefile("rb").readline()

    assert line("one").startswith(b"PROXY TCP6 fd")
    assert line("one") == line("one") != line("two")


def test_reloading_leaves_other_streams_alone(lab, network, client):
    backend = lab.backend(echo)
    host = lab.host_many(network, {"kept": {80: backend}, "old": {80: backend}})
    kept, old = (client.connect(host.address_of(name)) for name in ("kept", "old"))
    assert echoes(kept) and echoes(old)
    config = host.state.parent / "host.toml"
    text = config.read_text()

    config.write_text(text + "nonsense")
    host.signal(signal.SIGHUP)
    eventually(lambda: "nothing was reloaded" in host.log.read_text())
    assert echoes(kept) and echoes(old)

    config.write_text(text.replace('"old"', '"new"'))
    host.signal(signal.SIGHUP)
    assert echoes(client.connect(host.address_of("new"))) and echoes(kept)
    with pytest.raises(ConnectionResetError):
        old.recv(1)


# (secret, public), from RFC 7748.
ALICE = (
    "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a",
    "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a",
)
BOB = (
    "5dab087e624a8a4b79e17f8b83800ee66f3bb1292618b6fd1c2f8b27ff88e0eb",
    "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f",
)


def give_key(client, address, secret):
    parts = (len(part).to_bytes(8, "big") + part for part in (b"key file checksum", b"client"))
    checksum = hmac.digest(bytes.fromhex(secret), b"lanternhouse" + b"".join(parts), "sha256")
    (client.state / "keys").mkdir(exist_ok=True)
    line = f"lanternhouse-secret-key 1 client {secret} {checksum[:4].hex()}\n"
    (client.state / "keys" / f"{address}.key").write_text(line)


def test_revoking_a_client_ends_its_streams_alone(lab, network):
    client, alice, bob = (lab.client(network, "--extended-errors") for _ in range(3))
    host = lab.host_many(network, {"a": {80: lab.backend(echo)}})
    address = host.address_of("a")
    config = host.state.parent / "host.toml"
    public = config.read_text()

    def allow(*pairs):
        reloads = host.log.read_text().count("reloaded")
        config.write_text(f"{public}private = true\nclients = {json.dumps([p[1] for p in pairs])}")
        host.signal(signal.SIGHUP)
        eventually(lambda: host.log.read_text().count("reloaded") > reloads)
        host.ask("publish")

    allow(ALICE, BOB)
    assert reply_to(client, address) == 0xF4
    give_key(alice, address, ALICE[0])
    give_key(bob, address, BOB[0])
    kept, revoked = alice.connect(address), bob.connect(address)
    assert echoes(kept) and echoes(revoked)

    allow(ALICE)
    with pytest.raises(ConnectionResetError):
        revoked.recv(1)
    assert echoes(kept) and reply_to(bob, address) == 0xF5

    allow()
    with pytest.raises(ConnectionResetError):
        kept.recv(1)
    assert reply_to(alice, address) == 0xF5 and reply_to(client, address, user="new") == 0xF4


def test_sigterm_lets_a_stream_finish(lab, network, client):
    host = lab.host(network, {80: lab.backend(echo)}, "--drain", "10m")
    stream = client.connect(host.address)
    assert echoes(stream)
    host.signal(signal.SIGTERM)
    eventually(lambda: not service(host)["reachable"])
    assert echoes(stream)
    stream.shutdown(socket.SHUT_WR)
    assert stream.recv(1) == b""
    assert host.wait() == 0


def test_a_key_moved_to_an_empty_folder_outbids_its_old_descriptor(lab, network, client):
    host = lab.host(network, {80: lab.backend(echo)})
    address = host.address
    for _ in range(3):
        revision = host.ask("publish")["revision"]
    assert echoes(client.connect(address))
    host.stop()
    for entry in host.state.iterdir():
        if entry.name != "keys":
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    host.start()
    assert host.address == address
    assert echoes(client.connect(address, user="again"))
    assert client.ask("fetch", address)["revision"] > revision


def test_a_frozen_host_times_out_and_comes_back(lab, network, client):
    host = lab.host(network, {80: lab.backend(echo)})
    address = host.address
    host.pause()
    assert reply_to(client, address) == 0x03
    host.resume()
    eventually(lambda: reply_to(client, address) == 0)


def test_dead_introduction_points_are_replaced(lab):
    network = lab.network(relays=24)
    host, client = lab.host(network, {80: lab.backend(echo)}), lab.client(network)
    assert echoes(client.connect(host.address))
    dead = set(service(host)["introduction_points"])
    network.kill(*map(network.node, dead))
    eventually(lambda: len(set(service(host)["introduction_points"]) - dead) == 3)
    eventually(lambda: service(host)["reachable"])
    assert echoes(client.connect(host.address, user="again"))


def test_a_host_may_start_before_the_network(lab):
    network = lab.network()
    nodes = network.nodes()
    network.down()
    host = lab.host(network, {80: lab.backend(echo)})
    status = eventually(lambda: "services" in (now := host.status()) and now)
    assert not status["healthy"] and not status["services"][0]["reachable"] and not host.lines()
    network.start(*nodes)
    assert echoes(lab.client(network).connect(host.address))
