"""`serve --replace` and `restart`: two processes on one state folder, and either's death."""

import json
import os
import select
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE, Host, echo, eventually, read_all, read_exactly, run
from harness.arcs import Arc
from harness.enclosed import needs_root
from harness.replicas import Replicas, service_of, visit
from harness.valves import Valve
from daemon.test_failed_writes import failing
from backend.test_health import healthz


def in_place(host):
    eventually(lambda: host.status().get("pid") == host.pid, "the new process to take its place")


def has_borrowed(new, old):
    eventually(lambda: f"process {new.pid} is starting" in old.log.read_text())
    eventually(lambda: "host started" in new.log.read_text())


def echoes(stream):
    sent = os.urandom(100_000)
    stream.sendall(sent)
    return read_exactly(stream, len(sent)) == sent


def stamps(state):
    return {file: file.stat().st_mtime_ns for file in state.rglob("*") if file.is_file()}


@pytest.fixture
def site(lab, network):
    return Replicas(lab, network)


@pytest.fixture
def old(lab, site):
    host = site.start("old", f"--port=7={lab.backend(echo).target}", "--drain=10m")
    assert host.address == site.address
    return host


@pytest.fixture
def stuck(lab, site, old):
    """A new process that has borrowed the folder, and cannot yet reach the network."""
    valve = Valve(lab)
    valve.hold()
    new = site.replace(old, "new", *valve.flags)
    has_borrowed(new, old)
    return new, valve


def test_the_old_process_finishes_its_streams_and_then_writes_nothing(site, old, client):
    guards = (old.state / "guards").read_bytes()
    with client.connect(site.address, 7) as stream:
        assert echoes(stream)
        new = site.replace(old, "new")
        in_place(new)
        assert new.address == site.address and "warning" not in new.status()
        assert visit(client, site.address).by == "new"
        assert echoes(stream)
        new.stop()
        before = stamps(old.state)
    assert old.wait() == 0
    assert stamps(old.state) == before
    assert (old.state / "guards").read_bytes() == guards


def test_it_keeps_its_place_before_another_host_though_the_folders_files_were_touched(
    site, old, client
):
    other = site.start("other")
    eventually(lambda: service_of(other).get("standing_by"), "the second host to stand by")
    eventually(lambda: len(service_of(old)["instances"]) == 2)
    run("publish", "--state", old.state)
    (old.state / "host-id").chmod(0o600)
    new = site.replace(old, "new")
    in_place(new)
    assert not service_of(new).get("standing_by")
    assert visit(client, site.address).by == "new"


def test_with_no_host_running_it_simply_starts(site, old, client):
    old.kill()
    assert site.replace(old, "new").address == site.address
    assert visit(client, site.address).by == "new"


def test_a_host_that_is_already_draining_is_replaced(site, old, client):
    with client.connect(site.address, 7) as stream:
        assert echoes(stream)
        old.signal(signal.SIGTERM)
        assert site.replace(old, "new").address == site.address
        assert visit(client, site.address).by == "new" and echoes(stream)
    assert old.wait() == 0


def test_the_metrics_port_is_never_closed_and_can_move(lab, site):
    port = lab.port(2)
    old = site.start("a", f"--metrics=127.0.0.1:{port}")
    eventually(lambda: old.status().get("healthy"))
    new = site.replace(old, "a", f"--metrics=127.0.0.1:{port}")
    deadline = time.monotonic() + PATIENCE
    while old.running() and new.running() and time.monotonic() < deadline:
        assert healthz(port)[0] in (200, 503)
    assert old.wait() == 0
    eventually(lambda: healthz(port) == (200, "ok"))
    moved = site.replace(new, "a", f"--metrics=127.0.0.1:{port + 1}")
    assert new.wait() == 0
    in_place(moved)
    assert healthz(port + 1)
    with pytest.raises(ConnectionRefusedError):
        healthz(port)


def test_one_that_cannot_start_leaves_the_old_one_as_it_was(lab, site, old, client):
    taken = lab.backend(echo).target
    assert site.replace(old, "new", "--drain=never").wait() == 2
    assert site.replace(old, "new", f"--metrics={taken}").wait() == 1
    assert "revision" in old.ask("publish") and old.ask("reload")["reloaded"]
    assert old.status()["pid"] == old.pid and visit(client, site.address).by == "old"
    refused = run(*old.command[1:], status=1).stderr
    assert "in use by another process" in refused and "--replace" in refused


def test_one_whose_backend_is_down_gives_up(lab, site, old, client):
    new = site.replace(old, "new", f"--port=81=127.0.0.1:{lab.port()}")
    assert new.wait() == 1
    assert "goes on: service 'default': the backend of port 81 is down" in new.log.read_text()
    eventually(lambda: visit(client, site.address).by == "old" and old.status()["healthy"])


@pytest.mark.parametrize("change", ["keys", "private", "none"])
def test_one_that_fails_has_shut_no_visitor_out(lab, site, old, client, change):
    """What fails is another service's backend, so this one could publish."""
    config = lab.folder("config") / "host.toml"
    table = '[[service]]\nname = "other"\nports.7 = "{}"\n'
    config.write_text(table.format(lab.backend(echo).target))
    in_place(both := site.replace(old, "old", "--config", config))
    assert both.address_of("other") and old.wait() == 0
    config.write_text(table.format(f"127.0.0.1:{lab.port()}"))
    if change == "keys":
        run("service", "retire", "default", "--state", old.state)
    new = site.replace(old, "new", "--config", config, *["--private"] * (change == "private"))
    while new.running():
        assert visit(client, site.address).by == "old"
        time.sleep(0.5)
    assert new.wait() == 1 and visit(client, site.address).by == "old"


def test_a_host_that_is_not_reachable_is_not_replaced_by_one_with_a_worse_backend(lab, site):
    valve = Valve(lab)
    valve.hold()
    old = site.start("old", *valve.flags)
    eventually(lambda: old.status().get("pid"))
    new = site.replace(old, "new", f"--port=81=127.0.0.1:{lab.port()}", *Valve(lab).flags)
    eventually(lambda: not (old.running() and new.running()))
    assert old.running() and new.wait() == 1
    assert "the backend of port 81 is down" in new.log.read_text()


def test_one_that_cannot_publish_leaves_the_old_one(lab):
    arc = Arc(lab)
    arc.refuse_writes(*arc.seats)
    refused = run("restart", "--state", arc.host.state, status=1)
    assert "its descriptor is not published" in refused.stderr
    assert arc.client.get(arc.address) == b"hello"


def test_a_port_that_was_down_excuses_no_other(lab, site, client):
    down = f"--port=81=127.0.0.1:{lab.port()}"
    old = site.start("old", down, f"--port=7={lab.backend(echo).target}")
    assert old.address == site.address
    new = site.replace(old, "new", down, f"--port=7=127.0.0.1:{lab.port()}")
    assert new.wait() == 1 and "the backend of port 7 is down" in new.log.read_text()
    in_place(site.replace(old, "new", down))


def test_one_that_cannot_open_its_control_socket_leaves_the_old_one(site, old, client):
    new = site.replace(old, "old", prefix=failing("listen", None, "error=EROFS"))
    assert new.wait() == 1 and "cannot listen on" in new.log.read_text()
    assert old.ask("reload")["reloaded"]
    eventually(lambda: visit(client, site.address).by == "old")


def test_one_that_fails_at_its_last_step_resets_no_stream(lab, site, old, client):
    """It publishes first, so a visitor may find it."""
    late = failing("listen", None, "error=EROFS")
    port = f"--port=7={lab.backend(echo).target}"
    new = site.replace(old, "new", port, "--drain=1s", prefix=late)
    streams = []
    while new.running():
        streams.append(lab.enter_context(client.connect(site.address, 7, f"user{len(streams)}")))
        time.sleep(0.01)
    assert new.wait() == 1 and streams
    whole = 0
    for stream in streams:
        with suppress(ConnectionError):
            whole += echoes(stream)
    assert whole == len(streams)


def test_one_that_fails_leaves_the_stored_points(lab, site, old):
    points = old.state / "points" / "default"
    eventually(points.exists, "the points to be stored")
    new = site.replace(old, "new", f"--port=81=127.0.0.1:{lab.port()}")
    has_borrowed(new, old)
    time.sleep(2)
    new.stop()
    assert points.exists()


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM])
def test_the_old_one_takes_the_folder_back_if_the_new_one_ends(site, old, stuck, client, end):
    new, _ = stuck
    assert old.status()["pid"] == old.pid and visit(client, site.address).by == "old"
    with old.control() as control:
        control.sendall(b'{"command": "reload"}\n')
        assert b'"being_replaced"' in control.recv(1000)
    new.signal(end)
    assert new.wait() == (0 if end == signal.SIGTERM else -end)
    assert old.ask("reload")["reloaded"] and visit(client, site.address).by == "old"
    # It still has the lock.
    run(*old.command[1:], status=1)


def test_the_new_one_keeps_the_folder_if_the_old_one_dies(site, old, stuck, client):
    new, valve = stuck
    old.kill()
    in_place(new)
    run(*old.command[1:], status=1)
    valve.release()
    assert new.address == site.address and visit(client, site.address).by == "new"


def test_a_second_replacement_waits_its_turn(site, old, stuck, client):
    new, valve = stuck
    newest = site.replace(old, "newest", *valve.flags)
    eventually(lambda: f"waiting, since process {new.pid}" in newest.log.read_text())
    valve.release()
    assert old.wait() == 0 and new.wait() == 0
    in_place(newest)
    assert visit(client, site.address).by == "newest"


def test_a_new_client_that_a_sharing_host_gets_first_fails_no_replacement(lab, site, client):
    flags, valve = ("--shared", "--private"), Valve(lab)
    old, other = site.start("a", *flags), site.start("b", *flags)
    assert old.address == other.address
    key = run("client", "key", site.address, "--state", client.state).stdout.strip()
    valve.hold()
    new = site.replace(old, "a", *flags, *valve.flags)
    has_borrowed(new, old)
    run("service", "allow", "default", "alice", key, "--state", other.state)
    valve.release()
    eventually(lambda: not (old.running() and new.running()))
    assert new.running() and old.wait() == 0


def test_only_a_host_can_be_replaced(site, client):
    refused = site.replace(client, "new")
    assert refused.wait() == 1 and "does not take 'replace'" in refused.log.read_text()
    assert client.status()["role"] == "client"


def test_a_revocation_ends_the_streams_of_every_replaced_process(lab, site, client):
    flags = ["--private", f"--port=7={lab.backend(echo).target}", "--drain=10m"]
    host = site.start("a", *flags)
    assert host.address == site.address
    key = run("client", "key", site.address, "--state", client.state).stdout.strip()
    run("service", "allow", "default", "alice", key, "--state", host.state)
    streams, replaced = [], []
    for user in "12":
        streams.append(lab.enter_context(client.connect(site.address, 7, user)))
        assert echoes(streams[-1])
        replaced.append(host)
        in_place(host := site.replace(host, "a", *flags))
    assert all(map(echoes, streams))
    run("service", "revoke", "default", "alice", "--state", host.state)
    for stream, process in zip(streams, replaced):
        with pytest.raises(ConnectionResetError):
            read_all(stream)
        assert process.wait() == 0


@pytest.mark.parametrize("by", ["restart", "reload"])
def test_later_keys_end_the_streams_of_every_replaced_process(lab, site, old, client, by):
    flags = [f"--port=7={lab.backend(echo).target}", "--drain=10m"]
    first = lab.enter_context(client.connect(site.address, 7, "first"))
    assert echoes(first)
    in_place(middle := site.replace(old, "middle", *flags))
    second = lab.enter_context(client.connect(site.address, 7, "second"))
    assert echoes(second)
    if by == "reload":
        in_place(site.replace(old, "new"))
    # Until the replaced processes have closed their other control connections.
    time.sleep(1.5)
    assert echoes(first) and echoes(second)
    run("service", "retire", "default", "--state", old.state)
    if by == "reload":
        assert old.ask("reload")["reloaded"]
    else:
        in_place(site.replace(old, "new"))
    for stream, process in (first, old), (second, middle):
        with pytest.raises(ConnectionResetError):
            read_all(stream)
        assert process.wait() == 0 and "has later keys" in process.log.read_text()


def test_added_services_are_kept_and_an_ephemeral_ones_program_is_told(lab, site, old, client):
    state = ["--state", old.state]
    port = f"--port=80={site.origins['old'].backend.target}"
    vault = lab.folder("vault")
    run("service", "key", "own", "--state", vault)
    stored = run("service", "add", "stored", port, *state).stdout.split()[1]
    words = ["own", port, "--private", "--key", vault / "keys/own.key", *state]
    own = run("service", "add", *words).stdout.split()[1]
    key = run("client", "key", own, "--state", client.state).stdout.strip()
    run("service", "allow", "own", "alice", key, *state)
    with old.control() as program, client.connect(site.address, 7) as stream:
        request = '{"command": "add", "name": "e", "ephemeral": true, "ports": {"1": "[::1]:1"}}\n'
        program.sendall(request.encode())
        assert b"address" in program.recv(1000) and echoes(stream)
        site.replace(old, "new")
        assert read_all(program) == b"" and echoes(stream)
    assert old.wait() == 0
    listed = json.loads(run("service", "list", "--json", *state).stdout)["services"]
    kinds = {it["name"]: it["kind"] for it in listed}
    assert kinds == {"default": "configured", "stored": "added", "own": "added"}
    assert visit(client, stored).by == visit(client, own).by == "old"


class Unit:
    """A host under a stand-in for systemd, from a copy of the program that can be upgraded."""

    def __init__(self, lab, network, *flags):
        folder = lab.folder("unit")
        self.program, self.config = folder / "lanternhouse", folder / "host.toml"
        self.program.symlink_to(BINARY)
        self.config.write_text(f'port = "80={lab.site({"/": b"hello"}).target}"\n')
        self.manager = lab.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.manager.bind("")
        self.manager.settimeout(PATIENCE)
        env = {"NOTIFY_SOCKET": "@" + self.manager.getsockname()[1:].decode()}
        words = ["serve", "--network", network.file, "--config", self.config, *flags]
        self.first = lab.own(Host(folder, words, program=self.program, env=env))
        assert self.manager.recv(100) == b"READY=1"
        self.pid = self.first.pid
        lab.callback(self.stop)

    def expect_restart(self, answer):
        for _sender in ("new", "old"):
            assert self.manager.recv(100) == b"MAINPID=%d" % answer["pid"]
        assert self.manager.recv(100) == b"READY=1"
        self.pid = answer["pid"]
        assert self.first.status()["pid"] == self.pid

    def stop(self):
        if self.pid != self.first.pid:
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGTERM)
            assert self.manager.recv(100).startswith(b"STOPPING=1\n")
            eventually(lambda: not (self.first.state / "control.sock").exists())


def test_the_units_reload_restarts_for_an_upgrade_or_a_setting_that_takes_it(lab, network, client):
    unit = Unit(lab, network)
    host, address = unit.first, unit.first.address
    assert host.ask("reload", "--or-restart") == {"reloaded": True}

    unit.program.unlink()
    unit.program.write_text("#!/bin/sh\nexit 1\n")
    unit.program.chmod(0o755)
    assert "the old one goes on" in host.ask("reload", "--or-restart")["message"]
    unit.program.unlink()
    shutil.copy(BINARY, unit.program)
    unit.expect_restart(host.ask("reload", "--or-restart"))
    assert host.wait() == 0 and client.get(address) == b"hello"
    assert Path(f"/proc/{unit.pid}/cmdline").read_text().count("--replace") == 1
    assert host.ask("reload", "--or-restart") == {"reloaded": True}

    good = unit.config.read_text()
    unit.config.write_text(good + "thread = 1\n")
    assert "thread: unknown key" in host.ask("reload", "--or-restart")["message"]
    unit.config.write_text(good + "threads = 1\n")
    assert "takes a restart" in host.ask("reload")["message"]
    unit.expect_restart(host.ask("reload", "--or-restart"))
    unit.expect_restart(host.ask("restart"))
    assert client.get(address) == b"hello" and service_of(host)["reachable"]
    unit.program.unlink()


def test_a_restart_does_not_repeat_forget_route(lab, network):
    unit = Unit(lab, network, "--forget-route")
    direct = unit.config.read_text()
    unit.config.write_text(direct + f'upstream-proxy = "{Valve(lab).flags[1]}"\n')
    unit.expect_restart(unit.first.ask("restart"))
    unit.config.write_text(direct)
    assert "the old one goes on" in unit.first.ask("restart").get("message", "")
    assert "last used with upstream-proxy" in unit.first.log.read_text()


def test_a_failed_replacement_leaves_the_route_as_it_was(site, old, stuck):
    stuck[0].kill()
    in_place(site.replace(old, "direct"))


def test_a_restart_starts_no_second_host_in_another_folder(lab, network):
    unit = Unit(lab, network)
    state, moved = unit.first.state, unit.first.state.with_name("moved")
    assert unit.first.address
    state.rename(moved)
    refusal = run("restart", "--state", moved, status=1, timeout=PATIENCE).stderr
    assert "is not this host's state folder" in refusal and not state.exists()
    moved.rename(state)
    unit.expect_restart(unit.first.ask("restart"))


@needs_root
def test_root_does_not_take_another_users_folder(lab, network):
    state = lab.folder("state")
    (state / "version").write_text("lanternhouse state 1\n")
    for path in (state, state / "version"):
        os.chown(path, 4321, 4321)
    before = stamps(state)
    for role in (["serve", "--empty", "--replace"], ["client", "--socks=off", "--http=off"]):
        done = run(*role, "--network", network.file, "--state", state, status=1, timeout=PATIENCE)
        assert "user with id 4321" in done.stderr and stamps(state) == before


def test_add_waits_for_a_replacement_to_end(site, old, stuck):
    port = f"--port=80={site.origins['old'].backend.target}"
    with ThreadPoolExecutor() as pool:
        adding = pool.submit(run, "service", "add", "late", port, "--state", old.state)
        time.sleep(1)
        stuck[1].release()
        assert adding.result().stdout.startswith("late ")


def request(host, command):
    with host.control() as control:
        control.sendall(json.dumps({"command": command}).encode() + b"\n")
        return json.loads(control.makefile().readline())


def test_somebody_always_listens_and_after_a_restart_it_is_the_new_process(lab, network):
    unit = Unit(lab, network)
    assert unit.first.address
    with ThreadPoolExecutor() as pool:
        for _ in range(5):
            asking = pool.submit(lambda: [request(unit.first, it) for it in ("restart", "status")])
            while not asking.done():
                assert (unit.first.state / "control.sock").exists()
            restarted, status = asking.result()
            unit.expect_restart(restarted)
            assert status["pid"] == unit.pid
    assert "giving up a service" not in unit.first.log.read_text()


@pytest.mark.parametrize("read", [False, True])
def test_a_command_is_repeated_only_if_the_process_that_left_had_not_read_it(lab, read):
    state = lab.folder("state")
    with socket.socket(socket.AF_UNIX) as control, ThreadPoolExecutor() as pool:
        control.bind(str(state / "control.sock"))
        control.listen()
        control.settimeout(PATIENCE)
        asking = pool.submit(run, "reload", "--state", state, status=int(read))
        with control.accept()[0] as asker:
            assert asker.recv(1000, 0 if read else socket.MSG_PEEK)
        if not read:
            with control.accept()[0] as asker:
                assert asker.recv(1000)
                asker.sendall(b'{"reloaded": true}\n')
        assert ("stopped before it answered" in asking.result().stderr) == read


def test_a_new_process_that_freezes_is_ended_and_the_old_one_stores_again(site, old, stuck, client):
    new, _ = stuck
    new.signal(signal.SIGSTOP)
    assert new.wait() == -signal.SIGKILL
    assert old.ask("reload")["reloaded"] and visit(client, site.address).by == "old"


def test_an_old_process_that_freezes_holds_nothing_up_and_never_writes_again(site, old, stuck):
    new, valve = stuck
    old.signal(signal.SIGSTOP)
    valve.release()
    in_place(new)
    assert new.ask("reload")["reloaded"]
    new.stop()
    before = stamps(old.state)
    old.resume()
    assert old.wait() == 0 and stamps(old.state) == before


def test_a_restart_that_fails_or_never_begins_says_why(lab, network):
    unit = Unit(lab, network)
    good = unit.config.read_text()
    unit.config.write_text(good + f'metrics = "{lab.backend(echo).target}"\n')
    assert "Address already in use" in unit.first.ask("restart")["message"]
    unit.config.write_text(good)
    unit.program.unlink()
    unit.program.write_text("#!/bin/sh\nexec sleep 200\n")
    unit.program.chmod(0o755)
    assert "had not asked for the state folder" in unit.first.ask("restart")["message"]
    unit.program.unlink()
    unit.program.symlink_to(BINARY)
    unit.expect_restart(unit.first.ask("restart"))


def test_a_service_manager_waits_for_a_long_drain_and_for_a_replaced_process(lab, network, client):
    unit = Unit(lab, network, "--drain", "10m")
    unit.config.write_text(f'port = "7={lab.backend(echo).target}"\n')
    unit.first.ask("reload")
    with client.connect(unit.first.address, 7) as stream:
        assert echoes(stream)
        unit.expect_restart(unit.first.ask("restart"))
        successor = lab.enter_context(open(os.pidfd_open(unit.pid)))
        os.kill(unit.pid, signal.SIGTERM)
        unit.pid = unit.first.pid
        assert unit.manager.recv(100) == b"STOPPING=1\nEXTEND_TIMEOUT_USEC=630000000"
        # Its end would have systemd kill the first, which has the stream.
        assert not select.select([successor], [], [], 7)[0] and echoes(stream)
    assert unit.first.wait() == 0 and select.select([successor], [], [], PATIENCE)[0]


def test_a_service_manager_whose_queue_was_full_still_learns_of_the_new_process(lab, network):
    unit, queued = Unit(lab, network), 0
    with suppress(BlockingIOError):
        while True:
            with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as other:
                other.sendto(b"other", socket.MSG_DONTWAIT, unit.manager.getsockname())
            queued += 1
    unit.pid = unit.first.ask("restart")["pid"]
    news = {unit.manager.recv(100) for _ in range(queued + 3)}
    assert news == {b"other", b"MAINPID=%d" % unit.pid, b"READY=1"}
