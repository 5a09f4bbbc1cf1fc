"""Revocations outlast the hosts that made them, and lists that differ shut no client out."""

import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import BINARY, PATIENCE, Host, echo, eventually, known_issue, promised, read_exactly
from harness import run
from harness.replicas import Origin, Replicas, service_of, serving, visit
from harness.socks import SocksError
from harness.valves import Valve
from guides.test_guide_developer import Control, empty_host
from daemon.test_replace import has_borrowed, in_place


@pytest.fixture
def site(lab, network):
    return Replicas(lab, network)


def key_of(site, state):
    return run("client", "key", site.address, "--state", state).stdout.strip()


def change(host, verb, *words, status=0):
    return run("service", verb, "default", *words, "--state", host.state, status=status)


def test_a_host_that_lacks_a_client_shares_only_once_it_has_it(site, client):
    key, first = key_of(site, client.state), site.start("a", "--shared", "--private")
    assert first.address
    change(first, "allow", "alice", key)
    second = site.start("b", "--shared", "--private")
    eventually(lambda: "service allow" in second.status().get("trouble", ""))
    assert {visit(client, site.address).by for _ in range(10)} == {"a"}
    change(second, "allow", "alice", key)
    eventually(lambda: serving(first) == 2 and second.status()["healthy"])
    eventually(lambda: visit(client, site.address).by == "b")


def test_a_host_that_was_off_learns_many_revocations_from_a_lone_hosts_descriptor(
    lab, site, client
):
    first = site.start("a", "--private")
    assert first.address
    states = [client.state, *(lab.folder("other") for _ in range(12))]
    for number, state in enumerate(states):
        change(first, "allow", f"client{number}", key_of(site, state))
    second = site.start("b", "--private")
    eventually(lambda: service_of(second)["standing_by"])
    second.stop()
    shutil.copy(first.state / "keys/default.clients", second.state / "keys")
    eventually(lambda: len(service_of(first)["instances"]) == 1)
    for number in range(len(states)):
        change(first, "revoke", f"client{number}", "--forget-silent")
    run("publish", "--state", first.state)
    first.stop()
    second.start()
    assert second.address
    assert not visit(client, site.address).by
    eventually(lambda: "clients" not in service_of(second))


def test_a_host_whose_line_stalled_takes_no_byte_from_a_client_revoked_meanwhile(lab, site, client):
    key, valve = key_of(site, client.state), Valve(lab)
    stalled = site.start("b", "--shared", "--private", *valve.flags)
    assert stalled.address
    change(stalled, "allow", "alice", key)
    assert visit(client, site.address, "regular").by == "b"
    stream = lab.enter_context(client.connect(site.address, 80, "open"))
    other = site.start("a", "--shared", "--private")
    eventually(lambda: other.status().get("services"))
    change(other, "allow", "alice", key)
    eventually(lambda: serving(other) == 2 and serving(stalled) == 2)
    valve.hold()
    change(other, "revoke", "alice", status=1)
    run("publish", "--state", other.state)
    other.kill()
    before = site.origins["b"].paths.total()
    with ThreadPoolExecutor() as pool:
        late = pool.submit(visit, client, site.address, "regular")
        with pytest.raises(ConnectionError):
            try:
                stream.sendall(b"GET /late HTTP/1.1\r\nHost: x\r\n\r\n")
                time.sleep(0.2)
            finally:
                valve.release()
            stream.settimeout(90)
            stream.recv(1)
        assert not late.result().by
    eventually(lambda: "clients" not in service_of(stalled))
    assert site.origins["b"].paths.total() == before


def test_the_clients_setting_counts_the_same_at_a_start_as_at_a_reload(lab, network, client):
    folder, page, echoing = lab.folder("host"), Origin(lab, "a").backend, lab.backend(echo)
    address = run("service", "key", "default", "--state", folder / "state").stdout.strip()
    key = run("client", "key", address, "--state", client.state).stdout.strip()

    def list_clients(*keys):
        (folder / "host.toml").write_text(
            f'[[service]]\nname = "default"\nprivate = true\nclients = {json.dumps(keys)}\n'
            f'ports = {{ 80 = "{page.target}", 7 = "{echoing.target}" }}\n'
        )

    list_clients(key)
    words = ["serve", "--network", network.file, "--config", folder / "host.toml", "--drain=10m"]
    host = lab.own(Host(folder, words))
    assert visit(client, host.address).by
    list_clients()
    run("reload", "--state", host.state)
    assert not visit(client, address).by
    host.stop()
    list_clients(key)
    host.start()
    stream = lab.enter_context(client.connect(host.address, 7, "again"))
    stream.sendall(b"x")
    assert read_exactly(stream, 1) == b"x"

    list_clients()
    assert lab.own(Host(lab.folder("next"), [*words, "--replace"], state=host.state)).address
    with pytest.raises(ConnectionResetError):
        stream.recv(1)


def test_revoke_fails_until_a_host_that_it_once_met_has_confirmed(lab, site, client):
    valve = Valve(lab)
    first = site.start("a", "--private", *valve.flags)
    assert first.address
    second = site.start("b", "--private")
    eventually(lambda: service_of(second)["standing_by"])
    eventually(lambda: len(service_of(first)["instances"]) == 2)
    for host in first, second:
        change(host, "allow", "alice", key_of(site, client.state))
    away = service_of(second)["instance"][:8]
    second.stop()
    eventually(lambda: len(service_of(first)["instances"]) == 1)
    first.kill()
    first.start()
    assert first.address
    answer = json.loads(change(first, "revoke", "alice", "--json", status=1).stdout)
    assert (answer["error"], answer["revoked"]) == ("unconfirmed", "alice")
    assert [each[:8] for each in answer["unconfirmed"]] == [away]
    valve.hold()
    assert "no directory" in change(first, "revoke", "alice", "--forget-silent", status=1).stderr
    valve.release()
    first.kill()
    first.start()
    assert first.address
    second.start()
    eventually(lambda: service_of(second)["standing_by"])
    change(first, "revoke", "alice")
    assert "alice" not in (second.state / "keys/default.clients").read_text()


def test_a_restart_hands_over_the_clients_that_a_service_with_a_given_key_has_now(
    lab, network, client
):
    host, page = empty_host(lab, network), Origin(lab, "a").backend
    add = {"name": "default", "ports": {"80": page.target}, "private": True, "shared": True}
    add["key"] = os.urandom(32).hex()
    other = empty_host(lab, network)
    for each in host, other:
        address = Control(each).ask(command="add", **add)["address"]
    key = run("client", "key", address, "--state", client.state).stdout.strip()
    for each in host, other:
        change(each, "allow", "alice", key)
    eventually(lambda: serving(host) == 2 and serving(other) == 2)
    change(other, "revoke", "alice")
    change(other, "allow", "alice", key)
    words = ["serve", "--network", network.file, "--empty", "--replace"]
    successor = lab.own(Host(lab.folder("next"), words, state=host.state))
    in_place(successor)
    assert "clients" not in service_of(successor)


def test_a_service_that_is_added_again_admits_its_clients(lab, network, client):
    host, ports = empty_host(lab, network), {"80": Origin(lab, "a").backend.target}
    add = {"name": "default", "ports": ports, "private": True, "key": os.urandom(32).hex()}
    control = Control(host)
    address = control.ask(command="add", **add)["address"]
    key = run("client", "key", address, "--state", client.state).stdout.strip()
    change(host, "allow", "alice", key)
    change(host, "revoke", "alice")
    change(host, "remove")
    assert control.ask(command="add", clients=[key], **add)["address"] == address
    eventually(lambda: visit(client, address).by == "a")


def test_a_restart_that_fails_revokes_nobody(lab, network, site, client):
    config, table = lab.folder("config") / "host.toml", '[[service]]\nname = "default"\n'
    target, key = Origin(lab, "a").backend.target, key_of(site, client.state)
    good = f'{table}private = true\nports.80 = "{target}"\nclients = ["{key}"]\n'
    config.write_text(good)
    state = lab.folder("state")
    (state / "keys").mkdir()
    shutil.copy(site.supersede(), state / "keys")
    host = lab.host(network, {}, "--config", config, state=state)
    assert host.address == site.address
    config.write_text(f'{table}private = true\nports.80 = "127.0.0.1:{lab.port()}"\n')
    run("restart", "--state", state, status=1)
    config.write_text(good)
    run("reload", "--state", state)
    eventually(lambda: visit(client, site.address).by == "a")


def test_a_revoke_that_waits_when_its_host_restarts_is_finished_by_the_successor(lab, site, client):
    first = site.start("a", "--private")
    assert first.address
    change(first, "allow", "alice", key_of(site, client.state))
    standby = site.start("b", "--private")
    eventually(lambda: service_of(standby)["standing_by"])
    eventually(lambda: len(service_of(first)["instances"]) == 2)
    standby.pause()
    words = "service", "revoke", "default", "alice", "--json", "--state", first.state
    revoke = lab.enter_context(subprocess.Popen([BINARY, *words], stdout=subprocess.PIPE))
    eventually(lambda: "clients" not in service_of(first))
    in_place(site.replace(first, "a", "--private"))
    standby.resume()
    answer = json.loads(revoke.communicate(timeout=PATIENCE)[0])
    assert answer["revoked"] == "alice" and answer.get("error") in (None, "unconfirmed")
    assert not visit(client, site.address).by


def test_a_reload_from_public_to_private_reads_the_revocations(lab, network, site, client):
    old = site.start("a", "--private")
    assert old.address
    change(old, "allow", "alice", key_of(site, client.state))
    listed = (old.state / "keys/default.clients").read_bytes()
    change(old, "revoke", "alice")
    old.stop()
    config = lab.folder("config") / "host.toml"
    table = f'[[service]]\nname = "default"\nports.80 = "{site.origins["a"].backend.target}"\n'
    config.write_text(table)
    host = lab.host(network, {}, "--config", config)
    assert host.address
    shutil.copy(old.state / "keys/default.revoked", host.state / "keys")
    (host.state / "keys/default.clients").write_bytes(listed)
    config.write_text(table + "private = true\n")
    run("reload", "--state", host.state)
    assert service_of(host)["private"] and "clients" not in service_of(host)


@pytest.fixture
def stopped(site, client):
    """A private service's only host, which has allowed that client."""
    host = site.start("a", "--private")
    assert host.address
    change(host, "allow", "alice", key_of(site, client.state))
    host.stop()
    return host


def start_again(host):
    host.start()
    eventually(lambda: service_of(host)["reachable"])


def test_a_lost_list_of_clients_revokes_nobody(stopped):
    file = stopped.state / "keys/default.clients"
    backup = file.rename(stopped.state.parent / "backup")
    start_again(stopped)
    stopped.stop()
    backup.rename(file)
    start_again(stopped)
    assert service_of(stopped).get("clients") == ["alice"]


def test_a_lone_host_revokes_after_its_folder_was_given_another_mode(stopped):
    subprocess.run(["chmod", "-R", "go=", stopped.state], check=True)
    start_again(stopped)
    assert change(stopped, "revoke", "alice", status=None).returncode == 0


@pytest.fixture
def pair(site):
    first = site.start("a", "--private")
    assert first.address
    second = site.start("b", "--private")
    eventually(lambda: service_of(second)["standing_by"])
    eventually(lambda: len(service_of(first)["instances"]) == 2)
    return first, second


def restore_list_from_before_bob(lab, site, client, pair, prefix=b""):
    first, second = pair
    file = second.state / "keys/default.clients"
    for name, state in ("alice", lab.folder("alice")), ("bob", client.state):
        backup = file.exists() and file.read_bytes()
        for host in pair:
            change(host, "allow", name, key_of(site, state))
    second.stop()
    file.write_bytes(prefix + backup)
    second.start()
    eventually(lambda: service_of(second)["standing_by"])
    # Once this is confirmed, the first host has all the second's revocations.
    eventually(lambda: change(second, "revoke", "alice", status=None).returncode == 0)
    return service_of(first).get("clients")


def asks_for_a_decision(text, client):
    return f"service revoke default {client}" in text and "service allow default" in text


@pytest.mark.parametrize("prefix", [b"", b"# "], ids=["as written", "edited"])
def test_a_list_from_a_backup_revokes_nobody_who_was_allowed_since(lab, site, client, pair, prefix):
    assert restore_list_from_before_bob(lab, site, client, pair, prefix) == ["bob"]
    assert asks_for_a_decision(pair[1].status()["trouble"], "bob")
    assert visit(client, site.address).by == "a"


@pytest.mark.parametrize("verb", ["revoke", "allow"])
def test_a_deleted_line_shuts_out_on_one_host_and_asks_for_a_command(lab, site, client, verb):
    key, first = key_of(site, client.state), site.start("a", "--private")
    assert first.address
    second = site.start("b", "--private", "--standby")
    eventually(lambda: second.status().get("healthy"))
    pair = first, second
    for host in pair:
        change(host, "allow", "alice", key)
    stream = lab.enter_context(client.connect(site.address, 80))
    (second.state / "keys/default.clients").write_text("# Nobody\n")
    for _ in range(2):
        assert asks_for_a_decision(run("reload", "--state", second.state, status=1).stderr, "alice")
    second.kill()
    second.start()
    eventually(lambda: service_of(second)["standing_by"])
    status = second.status()
    assert not status["healthy"] and asks_for_a_decision(status["trouble"], "alice")
    assert "clients" not in service_of(second)
    stream.sendall(b"GET / HTTP/1.0\r\n\r\n")
    assert stream.recv(1)

    change(second, verb, "alice", *[key] * (verb == "allow"))
    run("reload", "--state", second.state)
    eventually(lambda: second.status()["healthy"])
    left = ["alice"] if verb == "allow" else None
    assert [service_of(host).get("clients") for host in pair] == [left, left]


def test_an_allow_asks_for_revocations_first_and_says_if_it_could_not(lab, site, client):
    key, valve = key_of(site, client.state), Valve(lab)
    first = site.start("a", "--private")
    assert first.address
    second = site.start("b", "--private", *valve.flags)
    eventually(lambda: service_of(second)["standing_by"])
    for host in first, second:
        change(host, "allow", "alice", key)

    with ThreadPoolExecutor() as pool:
        valve.hold()
        revoking = pool.submit(change, first, "revoke", "alice", status=None)
        eventually(lambda: "clients" not in service_of(first))
        allowing = pool.submit(change, second, "allow", "alice", key)
        time.sleep(0.5)
        valve.release()
        revoking.result()
        assert "could not ask" not in allowing.result().stdout
    # Once this is confirmed, the second host has all the first's revocations.
    stranger = key_of(site, lab.folder("stranger"))
    eventually(lambda: change(first, "revoke", stranger, status=None).returncode == 0)
    assert service_of(second)["clients"] == ["alice"] and "clients" not in service_of(first)

    away = service_of(first)["instance"][:8]
    first.kill()
    answer = json.loads(change(second, "allow", "alice", key, "--json").stdout)
    assert [each[:8] for each in answer["unasked"]] == [away]
    assert "could not ask" in answer["warning"]


def test_a_revoke_overtakes_an_allow_that_is_still_asking(lab, site, client):
    key, valve = key_of(site, client.state), Valve(lab)
    assert site.start("a", "--private").address
    host = site.start("b", "--private", *valve.flags)
    eventually(lambda: service_of(host)["standing_by"])
    valve.hold()
    allowing, revoking = Control(host), Control(host)
    allowing.send(command="allow", name="default", client="alice", key=key)
    host.status()
    revoking.send(command="revoke", name="default", client="alice")
    host.status()
    valve.release()
    assert "revoked meanwhile" in allowing.answer()["message"]
    assert revoking.answer()["revoked"] == "alice" and "clients" not in service_of(host)


def restore_second_with(lab, site, pair, edit):
    """Whom the first host still admits, after the second has started with its list so edited."""
    first, second = pair
    for name in "alice", "bob", "carol":
        key = key_of(site, lab.folder(name))
        for host in pair:
            change(host, "allow", name, key)
    second.stop()
    (second.state / "default.listed").unlink()
    edit(second.state / "keys/default.clients")
    second.start()
    eventually(lambda: service_of(second)["standing_by"])
    change(second, "allow", "carol", key)
    # Once this is confirmed, the first host has all the second's revocations.
    eventually(lambda: change(second, "revoke", "carol", status=None).returncode == 0)
    return service_of(first)["clients"]


def delete_alice(file):
    lines = file.read_text().splitlines(keepends=True)
    file.write_text("".join(it for it in lines if not it.startswith(("CHECKSUM", "alice"))))


def test_a_line_deleted_before_a_restored_hosts_first_start_asks_for_a_command(lab, site, pair):
    first, second = pair
    assert restore_second_with(lab, site, pair, delete_alice) == ["alice", "bob"]
    key = re.search(r"'service revoke default (\w+)'", second.status()["trouble"])[1]
    change(second, "revoke", key)
    assert service_of(first)["clients"] == ["bob"]
    assert "revoke" not in second.status()["trouble"]


def test_a_host_restored_without_its_list_revokes_nobody(lab, site, pair):
    assert restore_second_with(lab, site, pair, os.unlink) == ["alice", "bob"]
    assert "revoke" not in pair[1].status()["trouble"]


def test_a_host_restored_from_its_keys_still_waits_for_its_standby(site, client, pair):
    first, second = pair
    change(first, "allow", "alice", key_of(site, client.state))
    away = service_of(second)["instance"][:8]
    second.stop()
    eventually(lambda: len(service_of(first)["instances"]) == 1)
    run("publish", "--state", first.state)
    first.stop()
    for name in "default.listed", "host-id":
        (first.state / name).unlink()
    start_again(first)
    answer = json.loads(change(first, "revoke", "alice", "--json", status=1).stdout)
    assert away in [each[:8] for each in answer["unconfirmed"]]


def test_a_host_does_not_wait_for_loops_that_it_once_had(site, client):
    host = site.start("a", "--shared", "--loops=3")
    eventually(lambda: serving(host) == 3)
    run("publish", "--state", host.state)
    host.kill()
    host.command = [word for word in host.command if word != "--loops=3"] + ["--private"]
    start_again(host)
    change(host, "allow", "alice", key_of(site, client.state))
    eventually(lambda: change(host, "revoke", "alice", status=None).returncode == 0)


def test_revoke_outlasts_the_lease_of_a_replaced_process_that_has_paused(lab, site, client):
    old = site.start("a", "--private", "--drain", "120s")
    assert old.address
    change(old, "allow", "alice", key_of(site, client.state))
    stream = lab.enter_context(client.connect(site.address, 80))
    new = site.replace(old, "b", "--private")
    in_place(new)
    for byte in b"GET ":
        stream.sendall(bytes([byte]))
        time.sleep(0.2)
    old.pause()
    eventually(lambda: change(new, "revoke", "alice", status=None).returncode == 0)
    with pytest.raises(ConnectionError):
        try:
            stream.sendall(b"/late HTTP/1.1\r\nHost: x\r\n\r\n")
            time.sleep(0.2)
        finally:
            old.resume()
        stream.settimeout(90)
        stream.recv(1)
    assert not site.origins["a"].paths.total()


def test_revoke_does_not_wait_for_a_replaced_standby_that_ended_unheard(lab, site, client):
    valve = Valve(lab)
    assert site.start("a", "--private", *valve.flags).address
    old = site.start("b", "--private", "--standby")
    eventually(lambda: service_of(old)["standing_by"] and old.status()["healthy"])
    # So that the new process meets the old one, and cannot yet take its place.
    valve.hold()
    new = site.replace(old, "c", "--private", "--standby")
    has_borrowed(new, old)
    time.sleep(1)
    old.kill()
    valve.release()
    in_place(new)
    change(new, "allow", "alice", key_of(site, client.state))
    eventually(lambda: change(new, "revoke", "alice", status=None).returncode == 0)


def passed_after_revoke(lab, site, client, was_private):
    """What the backend gets of a late write, through a process that paused as it was replaced."""
    got = []

    def keep_and_echo(stream):
        while block := stream.recv(99):
            got.append(block)
            stream.sendall(block)

    port = f"--port=7={lab.backend(keep_and_echo).target}"
    key, valve = key_of(site, client.state), Valve(lab)
    old = site.start("a", port, *["--private"] * was_private)
    assert old.address
    if was_private:
        change(old, "allow", "alice", key)
    stream = lab.enter_context(client.connect(site.address, 7))
    stream.sendall(b"1")
    assert stream.recv(1) == b"1"
    got.clear()
    control = old.state / "control.sock"
    former = control.stat().st_ino
    # So that the two cannot meet first.
    valve.hold()
    new = site.replace(old, "b", port, "--private", *valve.flags)
    has_borrowed(new, old)
    old.pause()
    valve.release()
    # A `status` that met the paused one would wait until its circuits had ended.
    eventually(lambda: control.stat().st_ino != former, "the new process to take its place")
    eventually(lambda: len(service_of(new)["instances"]) == 1, "it to give up on the old one")
    if not was_private:
        change(new, "allow", "alice", key)
    eventually(lambda: change(new, "revoke", "alice", status=None).returncode == 0)
    with suppress(ConnectionError):
        stream.sendall(b"late")
    time.sleep(0.3)
    old.resume()
    old.wait()
    return got


def test_revoke_holds_for_a_process_that_paused_before_it_met_its_successor(lab, site, client):
    assert not passed_after_revoke(lab, site, client, was_private=True)


def test_revoke_holds_for_a_public_process_that_paused_as_it_was_replaced(lab, site, client):
    assert not passed_after_revoke(lab, site, client, was_private=False)


def without_quorum(lab, has_standby):
    """A private service that has just served a session, though only three of its seats are up."""
    network = lab.network(relays=24)
    site, client = Replicas(lab, network), lab.client(network)
    hosts = [site.start("a", "--private")]
    assert hosts[0].address
    change(hosts[0], "allow", "alice", key_of(site, client.state))
    if has_standby:
        hosts.append(site.start("b", "--private", "--standby"))
        eventually(lambda: len(service_of(hosts[0])["instances"]) == 2)
    seats = eventually(lambda: client.ask("fetch", site.address).get("directories"))
    network.kill(*map(network.node, seats[3:]))
    eventually(lambda: visit(client, site.address, "regular").by)
    return site, client, *hosts


def answer_to(client, site):
    with suppress(OSError, SocksError), client.connect(site.address, 80, "regular") as stream:
        stream.settimeout(3)
        stream.sendall(b"GET / HTTP/1.0\r\n\r\n")
        return stream.recv(1)
    return b""


def test_a_private_host_serves_during_a_replacement_though_its_arc_has_no_quorum(lab):
    site, client, old = without_quorum(lab, has_standby=False)
    valve = Valve(lab)
    valve.hold()
    has_borrowed(site.replace(old, "b", "--private", *valve.flags), old)
    # Longer than a lease.
    time.sleep(7)
    assert answer_to(client, site)


@known_issue
def test_a_private_host_outlasts_its_standby_though_its_arc_has_no_quorum(lab):
    site, client, host, standby = without_quorum(lab, has_standby=True)
    standby.kill()
    # Longer than a lease.
    time.sleep(7)
    answer = answer_to(client, site)
    if not answer:
        eventually(lambda: "passes no byte" in service_of(host).get("trouble", ""))
        assert not service_of(host)["reachable"]
    with promised():
        assert answer


def test_a_replaced_process_makes_no_private_service_public_again(lab, network, site, client):
    old = site.start("a", "--drain", "120s")
    lab.enter_context(client.connect(old.address, 80)).sendall(b"G")
    new = site.replace(old, "b", "--private")
    in_place(new)
    run("publish", "--state", new.state)
    new.kill()
    # Time for the old one to miss its successor, and publish.
    time.sleep(20)
    error = lab.client(network).ask("check", site.address).get("error")
    old.kill()
    assert error == "key_missing"


def test_an_edit_that_awaits_its_reload_outlasts_an_allow(lab, site, client, pair):
    first, second = pair
    for host in pair:
        change(host, "allow", "alice", key_of(site, client.state))
    carol = key_of(site, lab.folder("carol"))
    (first.state / "keys/default.clients").write_text(f'carol = "{carol}"\n')
    change(first, "allow", "bob", key_of(site, lab.folder("bob")))
    eventually(lambda: service_of(first)["clients"] == ["bob", "carol"])
    assert asks_for_a_decision(first.status()["trouble"], "alice")
    assert service_of(second)["clients"] == ["alice"]


def test_another_hosts_revocation_replaces_no_edit_that_kept_its_checksum(lab, site, pair):
    first, second = pair
    for name in ("alice", "bob", "carol"):
        key = key_of(site, lab.folder(name))
        for host in pair:
            change(host, "allow", name, key)
    file = first.state / "keys/default.clients"
    checksum, _, *rest = file.read_text().splitlines(keepends=True)
    file.write_text(edit := "".join([checksum, *rest]))
    assert "may still be served" in change(second, "revoke", "bob", status=1).stderr
    eventually(lambda: "CHECKSUM" in first.status().get("trouble", ""))
    first.stop()
    assert file.read_text() == edit
    file.write_text("".join(rest))
    first.start()
    eventually(lambda: first.status().get("services"))
    eventually(lambda: service_of(first)["clients"] == ["carol"])
    assert asks_for_a_decision(first.status()["trouble"], "alice")
    assert service_of(second)["clients"] == ["alice", "carol"]


def test_an_old_record_does_not_make_the_setting_lift_a_revocation(site, client, pair):
    first, second = pair
    key, record = key_of(site, client.state), first.state / "default.listed"
    backup = record.read_bytes()
    change(second, "allow", "alice", key)
    eventually(lambda: change(second, "revoke", "alice", status=None).returncode == 0)
    first.stop()
    record.write_bytes(backup)
    (first.state / "keys/default.revoked").unlink()
    config, target = first.state.parent / "host.toml", site.origins["a"].backend.target
    table = f'private = true\nclients = ["{key}"]\nports = {{ 80 = "{target}" }}'
    config.write_text(f'[[service]]\nname = "default"\n{table}\n')
    of_service = "--port", "--framed", "--private"
    first.command = [word for word in first.command if not str(word).startswith(of_service)]
    first.command += ["--config", str(config), "--take-over"]
    first.start()
    eventually(lambda: "has been revoked" in first.status().get("trouble", ""))


def give(host, keys):
    (host.state / "keys/default.key").unlink()
    shutil.copy(keys, host.state / "keys")
    run("reload", "--state", host.state)


def test_later_keys_undo_no_allow_of_a_restored_host(lab, site, client, pair):
    first, second = pair
    for name, state in ("alice", client.state), ("bob", lab.folder("bob")):
        change(second, "allow", name, key_of(site, state))
    eventually(lambda: change(second, "revoke", "alice", status=None).returncode == 0)
    change(first, "allow", "alice", key_of(site, client.state))
    first.stop()
    (first.state / "default.listed").unlink()
    first.start()
    eventually(lambda: len(service_of(first)["instances"]) == 2)
    keys = site.supersede()
    for host in pair:
        give(host, keys)
    # Once this is confirmed, the first host has all the second's revocations.
    eventually(lambda: change(second, "revoke", "bob", status=None).returncode == 0)
    assert service_of(first).get("clients") == ["alice"]


def test_later_keys_that_reach_the_idle_host_first_change_no_role(site, pair):
    first, second = pair
    keys = site.supersede()
    give(second, keys)
    eventually(lambda: service_of(second)["reachable"] and not service_of(second)["standing_by"])
    give(first, keys)
    eventually(lambda: service_of(second)["standing_by"] and not service_of(first)["standing_by"])


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_host_does_not_wait_for_loops_that_another_once_had(site, client, end):
    other = site.start("a", "--shared", "--loops=2")
    eventually(lambda: serving(other) == 2)
    host = site.start("b", "--shared", "--private")
    eventually(lambda: len(service_of(host)["instances"]) == 3)
    getattr(other, end)()
    other.command = [word for word in other.command if word != "--loops=2"] + ["--private"]
    start_again(other)

    def allow_and_revoke(status=0):
        change(host, "allow", "alice", key_of(site, client.state))
        change(host, "revoke", "alice", status=status)

    allow_and_revoke()
    host.stop()
    start_again(host)
    allow_and_revoke()
    other.stop()
    allow_and_revoke(status=1)


@pytest.mark.parametrize(
    "line, command, left",
    [
        ('alice = "{other}"', "revoke alice", ["zoe"]),
        ('alicia = "{alice}"', "allow bob {other}", ["alicia", "bob", "zoe"]),
        ("# nobody", "allow alice {alice}", ["alice", "zoe"]),
    ],
    ids=["new key", "new name", "deleted"],
)
def test_a_command_counts_as_later_than_an_edit(lab, site, line, command, left):
    host = site.start("a", "--private")
    assert host.address
    keys = {name: key_of(site, lab.folder(name)) for name in ("alice", "other", "zoe")}
    change(host, "allow", "alice", keys["alice"])
    (host.state / "keys/default.clients").write_text(line.format(**keys) + "\n")
    change(host, *command.format(**keys).split())
    change(host, "allow", "zoe", keys["zoe"])
    run("reload", "--state", host.state)
    assert service_of(host)["clients"] == left


def test_a_revocation_that_met_an_edit_leaves_its_name_free(lab, site):
    host = site.start("a", "--private")
    assert host.address
    old, new, bob = (key_of(site, lab.folder("client")) for _ in range(3))
    file = host.state / "keys/default.clients"
    change(host, "allow", "alice", old)
    file.write_text(f'alice = "{old}"\n')
    change(host, "revoke", "alice")
    file.write_text(f'alice = "{new}"\n')
    change(host, "allow", "bob", bob)
    assert service_of(host)["clients"] == ["alice", "bob"]


def test_a_host_with_a_new_address_does_not_wait_for_itself(lab, network, site, client):
    host, other = site.start("a", "--private"), Replicas(lab, network)
    assert host.address
    host.stop()
    (host.state / "keys/default.key").unlink()
    shutil.copy(other.supersede(), host.state / "keys")
    (host.state / "addresses/default").unlink(missing_ok=True)
    start_again(host)
    change(host, "allow", "alice", key_of(other, client.state))
    change(host, "revoke", "alice")
