"""A start, a reload and `service add` apply what they are given, or refuse it."""

import json
import shutil

import pytest
from harness import Daemon, eventually, run, wrong_by
from harness.valves import Valve
from guides.test_guide_developer import Control, empty_host
from replica.test_standby import host_with, service, sign

PORTS = {"ports": {"80": "unix:a"}, "framed": True}


def reload(host, status=0):
    return run("reload", "--state", host.state, status=status).stderr


def add(host, name="default"):
    run("service", "add", name, "--port", "80=unix:a", "--framed", "--state", host.state)


def refusal(daemon):
    """The last words of a daemon that has just been started, and must not run."""
    eventually(lambda: not daemon.running() or "role" in daemon.status())
    assert not daemon.running() and daemon.wait() == 2
    return daemon.log.read_text().splitlines()[-1]


def test_a_reload_refuses_what_it_would_not_apply(lab, network):
    host = lab.host_many(network, {"tips": {80: "unix:a"}})
    assert host.address_of("tips")
    config = host.state.parent / "host.toml"
    services = config.read_text()
    more = '[[service]]\nname = "more"\nports.80 = "unix:b"\nframed = true\n'
    for line in [
        f'upstream-proxy = "socks5://127.0.0.1:{lab.port()}"',
        'reachable-ports = "443"',
        'source = "127.0.0.2"',
        f'metrics = "127.0.0.1:{lab.port()}"',
        "pin-third-hop = true",
        'pin-third-hop = "yes"',
        'drain = "1 minute"',
        'log-level = "warn"',
    ]:
        config.write_text(f"{line}\n{services}{more}")
        assert f"host.toml:1: {line.split()[0]}" in reload(host, status=1)
        assert len(host.status()["services"]) == 1
    config.write_text(f'drain = "9s"\npin-third-hop = false\nlog-level = "info"\n{services}{more}')
    reload(host)
    assert host.address_of("more")


@pytest.mark.parametrize("role", ["client", "serve"])
@pytest.mark.parametrize("setting", ["upstream-proxy", "reachable-ports", "source"])
def test_a_folder_keeps_to_its_route_until_told_otherwise(lab, network, role, setting):
    values = {
        "upstream-proxy": Valve(lab).flags[1],
        "reachable-ports": "1-65535",
        "source": "127.0.0.2",
    }
    flag = f"--{setting}={values[setting]}"
    own = ["--socks=off", "--http=off"] if role == "client" else ["--empty"]
    daemon = lab.daemon(role, "--network", network.file, *own, flag)

    def stop_once_started():
        eventually(lambda: "role" in daemon.status())
        daemon.stop()

    stop_once_started()
    daemon.command.remove(flag)
    for _ in range(2):
        daemon.start()
        assert f"last used with {setting}," in refusal(daemon)
    daemon.command.append("--forget-route")
    daemon.start()
    stop_once_started()
    daemon.command.remove("--forget-route")
    daemon.start()
    stop_once_started()


def test_the_mark_that_an_earlier_release_left_is_kept_to(lab, network):
    host = empty_host(lab, network)
    host.stop()
    (host.state / "indirect").touch()
    host.start()
    assert "upstream-proxy or bridge" in refusal(host)
    host.command += Valve(lab).flags
    host.start()
    eventually(lambda: host.status().get("healthy"))


def test_another_services_key_is_not_taken_for_the_lost_one(lab, network):
    host, other = lab.host(network, {80: "unix:a"}), lab.folder("other")
    address = host.address
    run("service", "key", "default", "--state", other)
    shutil.copy(other / "keys/default.key", host.state / "keys")
    assert address in reload(host, status=1)
    host.stop()
    host.start()
    assert address in refusal(host)
    assert (host.state / "addresses/default").read_text().strip() == address


def test_no_key_is_made_beside_one_whose_name_has_capitals(lab, network):
    vault, host = lab.folder("vault"), empty_host(lab, network)
    run("service", "key", "default", "--state", vault)
    (keys := host.state / "keys").mkdir(0o700)
    sign(vault, network, keys, "40d")
    (keys / "default.signing").rename(keys / "Default.signing")
    flags = ["--port=80=127.0.0.1:9", "--state", host.state]
    said = run("service", "add", "Default", *flags, status=1).stderr
    assert "Default.signing to default.signing" in said
    assert not (keys / "default.key").exists()


@pytest.mark.parametrize("added", [False, True])
def test_a_reload_takes_new_signing_keys_only_if_they_work_now(lab, network, added):
    vault = lab.folder("vault")
    run("service", "key", "default", "--state", vault)

    def made(span, ahead=0):
        sign(vault, network, folder := lab.folder("keys"), span, env=wrong_by(ahead))
        return folder

    def expiry_with(folder, status):
        shutil.copy(folder / "default.signing", host.state / "keys")
        return reload(host, status), service(host)["signing_keys_expire"]

    if added:
        host = empty_host(lab, network)
        shutil.copytree(made("40d"), host.state / "keys", dirs_exist_ok=True)
        add(host)
    else:
        host = host_with(lab, network, made("40d"), b"1")
    first = service(host)["signing_keys_expire"]
    complaint, kept = expiry_with(made("90d", ahead=86400), status=1)
    assert "none for now" in complaint and kept == first
    assert expiry_with(made("90d"), status=0)[1] > first


def test_new_guards_for_an_old_key_are_reported_when_it_is_added(lab, network):
    host, old = empty_host(lab, network), lab.folder("old")
    add(host, "fresh")
    run("service", "remove", "fresh", "--state", host.state)
    add(host, "fresh")
    assert "warning" not in host.status()
    run("service", "key", "default", "--state", old)
    shutil.copy(old / "keys/default.key", host.state / "keys")
    add(host)
    assert "had no guards" in host.status()["warning"]
    eventually(lambda: "had no guards" in host.log.read_text())


@pytest.mark.parametrize("content", [b"", bytes(21)])
def test_a_version_file_that_a_crash_emptied_is_written_again(lab, network, content):
    host = empty_host(lab, network)
    host.stop()
    version = (host.state / "version").read_bytes()
    (host.state / "version").write_bytes(content)
    host.start()
    eventually(lambda: not host.running() or "role" in host.status())
    assert host.running() and (host.state / "version").read_bytes() == version


def test_every_request_refuses_a_field_that_it_does_not_know(lab, network, client):
    host = lab.host(network, {80: "unix:a"})
    requests = {
        client: [{"command": name, "address": host.address} for name in ("check", "fetch", "key")],
        host: [{"command": name} for name in ("status", "reload", "events", "list", "publish")],
    }
    for daemon, some in requests.items():
        for request in some:
            for value in (81, None, []):
                answer = Control(daemon).ask(**request, ports=value)
                assert answer.get("error") == "usage" and "ports" in answer["message"], request


def test_a_misspelt_withdrawal_casts_no_vote(lab):
    network = lab.network(relays=12)
    authority, relay = network.authorities()[0], network.relays()[0]
    # The command's own request, as a stand-in for the daemon receives it.
    sent, folder = [], lab.folder("stand-in")
    stand_in = lab.backend(lambda stream: sent.append(stream.makefile().readline()), unix=True)
    (folder / "control.sock").symlink_to(stand_in.target.removeprefix("unix:"))
    run("authority", "vote", "--state", folder, "--withdraw", "bar", relay.id, status=1)
    with Daemon.control(authority) as control, control.makefile() as lines:
        control.sendall(sent[0].replace("withdraw", "withdrew").encode())
        assert "withdrew" in json.loads(lines.readline()).get("message", "")


def test_events_report_a_removal_though_the_name_is_used_again(lab, network):
    host = empty_host(lab, network)
    operator = Control(host)
    address = operator.ask(command="add", name="wiki", ephemeral=True, **PORTS)["address"]
    with host.control() as watcher, watcher.makefile() as lines:
        watcher.sendall(b'{"command": "events"}\n')
        while json.loads(lines.readline()).get("address") != address:
            pass
        operator.ask(command="remove", name="wiki")
        operator.ask(command="add", name="wiki", ephemeral=True, **PORTS)
        first = next(event for event in map(json.loads, lines) if "name" in event)
    assert first == {"event": "removed", "name": "wiki", "address": address}


def test_events_report_a_removal_however_soon_it_comes(lab, network):
    host = empty_host(lab, network)
    operator = Control(host)
    for _ in range(3):
        address = operator.ask(command="add", name="wiki", **PORTS)["address"]
        with host.control() as watcher, watcher.makefile() as lines:
            watcher.sendall(b'{"command": "events"}\n')
            assert json.loads(lines.readline()) == {"events": True}
            operator.ask(command="remove", name="wiki")
            watcher.sendall(b'{"command": "list"}\n')
            events = list(iter(lambda: json.loads(lines.readline()), {"services": []}))
        assert {"event": "removed", "name": "wiki", "address": address} in events


def test_forget_route_can_be_struck_from_the_file_of_a_running_host(lab, network):
    config = lab.folder("config") / "host.toml"
    config.write_text("empty = true\nforget-route = true\n")
    host = lab.daemon("serve", "--network", network.file, "--config", config)
    eventually(lambda: host.status().get("healthy"))
    config.write_text("empty = true\n")
    assert host.ask("reload") == {"reloaded": True}
