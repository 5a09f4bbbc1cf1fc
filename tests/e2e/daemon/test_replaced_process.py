"""What a host must still learn from, and tell to, the replaced processes that drain."""

import os
import select
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE, echo, eventually, run
from harness.clocks import wrong_by
from harness.replicas import Origin, Replicas, service_of, visit
from harness.servers import running
from harness.valves import Valve
from guides.test_guide_developer import Control
from backend.test_health import host_one_worker, paused_upload, stays_well
from daemon.test_replace import echoes, has_borrowed, in_place


class Club:
    """A service that asks for a key, with a stream that its first process carries."""

    def __init__(self, lab, network, client, mode="any-key"):
        self.site = Replicas(lab, network)
        self.config = lab.folder("config") / "host.toml"
        self.table = f'[[service]]\nname = "club"\nports.7 = "{lab.backend(echo).target}"\n'
        self.admit(mode)
        self.flags = "--config", self.config, "--drain=10m"
        self.first = self.host = self.site.start("a", *self.flags)
        self.address = address = self.host.address_of("club")
        self.key = run("client", "key", address, "--state", client.state).stdout.strip()
        if mode == "private":
            run("service", "allow", "club", "alice", self.key, "--state", self.host.state)
        self.stream = lab.enter_context(client.connect(address, 7))
        assert self.is_served()

    def admit(self, mode):
        self.config.write_text(f"{self.table}{mode} = true\n")

    def replace(self):
        self.host = self.site.replace(self.host, "a", *self.flags)
        in_place(self.host)
        return self.host

    def revoke(self):
        run("service", "allow", "club", "alice", self.key, "--state", self.host.state)
        run("service", "revoke", "club", "alice", "--state", self.host.state)

    def is_served(self):
        with suppress(ConnectionError):
            return echoes(self.stream)
        return False


def has_left(host):
    eventually(lambda: "has taken this host's place" in host.log.read_text())


def test_a_process_that_drains_keeps_its_streams_through_a_pause(lab, network, client):
    club = Club(lab, network, client)
    club.replace()
    has_left(club.first)

    def visitor_knows_of_drain():
        """Until then its new streams go by its session with the first process."""
        with client.connect(club.address, 7) as stream:
            assert echoes(stream)
        return service_of(club.host)["joined"] > 0

    eventually(visitor_knows_of_drain)
    club.first.pause()
    # A session has 45 s to resume.
    was_reset = select.select([club.stream], [], [], 30)[0]
    club.first.resume()
    assert not was_reset and club.is_served()


@pytest.mark.parametrize("by", ["restart", "reload"])
def test_a_revocation_binds_a_process_that_was_not_private(lab, network, client, by):
    club = Club(lab, network, client)
    if by == "restart":
        club.admit("private")
    club.replace()
    has_left(club.first)
    if by == "reload":
        assert club.is_served()
        club.admit("private")
        assert club.host.ask("reload")["reloaded"]
    club.revoke()
    assert not club.is_served()
    assert club.first.wait() == 0


@pytest.mark.parametrize("frozen", [False, True])
def test_a_revocation_binds_a_process_that_was_not_private_two_restarts_ago(
    lab, network, client, frozen
):
    club = Club(lab, network, client)
    second = club.replace()
    has_left(club.first)
    if frozen:
        club.first.pause()
    club.replace()
    assert second.wait() == 0
    assert frozen or club.is_served()
    club.admit("private")
    assert club.host.ask("reload")["reloaded"]
    club.first.resume()
    club.revoke()
    assert not club.is_served()
    assert club.first.wait() == 0 and not list(club.first.state.glob("replaced-*"))


def test_what_ends_a_service_in_one_replaced_process_does_not_end_it_in_an_earlier(
    lab, network, client
):
    club = Club(lab, network, client, "private")
    clients = club.first.state / "keys/club.clients"
    set_aside = clients.rename(lab.folder("aside") / "clients")
    club.admit("any-key")
    second = club.replace()
    has_left(club.first)
    assert echoes(lab.enter_context(client.connect(club.address, 7, "other")))
    club.replace()
    # One that had not handed over yet would end before it dropped the service.
    time.sleep(1.5)
    set_aside.rename(clients)
    club.admit("private")
    assert club.host.ask("reload")["reloaded"]
    assert second.wait() == 0
    assert club.is_served()


def test_a_private_host_goes_on_while_its_successor_hangs(lab, network, client):
    club, valve = Club(lab, network, client, "private"), Valve(lab)
    # A stall would end by itself within a minute.
    club.stream.settimeout(30)

    def serves_for(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            assert club.is_served()
            time.sleep(0.2)

    # Until it has nothing left to do for the `allow`.
    serves_for(3)
    valve.hold()
    new = club.site.replace(club.first, "a", *club.flags, *valve.flags)
    has_borrowed(new, club.first)
    new.pause()
    serves_for(8)
    new.kill()
    assert club.is_served()


def test_a_public_stream_outlasts_its_processs_pause_and_a_successor_that_hangs_and_dies(
    lab, network, client
):
    site = Replicas(lab, network)
    flags = f"--port=7={lab.backend(echo).target}", "--drain=10m"
    old = site.start("a", *flags)
    stream = lab.enter_context(client.connect(old.address, 7))
    assert echoes(stream)
    new = site.replace(old, "a", *flags)
    has_left(old)
    assert echoes(stream)
    new.pause()
    old.pause()
    stream.sendall(b"x")
    # Each is longer than a process trusts its last look at its successors' news.
    time.sleep(3)
    old.resume()
    assert stream.recv(1) == b"x"
    time.sleep(3)
    assert echoes(stream)
    new.kill()
    time.sleep(3)
    assert echoes(stream)


def test_revoke_outwaits_a_short_pause_of_a_process_that_is_no_sibling(lab, network, client):
    got, site = [], Replicas(lab, network)

    def keep_and_echo(stream):
        while block := stream.recv(99):
            got.append(block)
            stream.sendall(block)

    flags = "--private", f"--port=7={lab.backend(keep_and_echo).target}", "--drain=10m"
    old, keys = site.start("a", *flags), site.supersede()
    assert old.address
    key = run("client", "key", site.address, "--state", client.state).stdout.strip()
    run("service", "allow", "default", "alice", key, "--state", old.state)
    stream = lab.enter_context(client.connect(site.address, 7))
    stream.sendall(b"1")
    assert stream.recv(1) == b"1"
    site.replace(old, "new", *flags)
    has_left(old)
    old.pause()
    (old.state / "keys/default.key").unlink()
    shutil.copy(keys, old.state / "keys")
    run("reload", "--state", old.state)
    revoke = "service", "revoke", "default", "alice", "--state", old.state
    eventually(lambda: run(*revoke, status=None).returncode == 0)
    with suppress(ConnectionError):
        stream.sendall(b"late")
    time.sleep(0.3)
    old.resume()
    assert old.wait() == 0 and got == [b"1"]


def test_revoke_fails_while_news_does_not_fit_a_frozen_processs_socket(lab, network, client):
    club = Club(lab, network, client)
    club.replace()
    has_left(club.first)
    club.first.pause()
    control = Control(club.host)
    # Each write takes more than this of the socket's buffer.
    for _ in range(int(Path("/proc/sys/net/core/wmem_default").read_text()) // 500):
        assert control.ask(command="reload")["reloaded"]
    club.admit("private")
    run("reload", "--state", club.host.state)
    run("service", "allow", "club", "alice", club.key, "--state", club.host.state)
    revoke = "service", "revoke", "club", "alice", "--state", club.host.state
    assert "is frozen" in run(*revoke, status=1).stderr
    club.first.resume()
    eventually(lambda: run(*revoke, status=None).returncode == 0)
    assert not club.is_served() and club.first.wait() == 0


def test_a_stream_goes_on_while_its_process_is_asked_without_pause(lab, network, client):
    site = Replicas(lab, network)
    flags = f"--port=7={lab.backend(echo).target}", "--drain=10m"
    old = site.start("a", *flags)
    stream = lab.enter_context(client.connect(old.address, 7))
    assert echoes(stream)
    site.replace(old, "a", *flags)
    has_left(old)
    over, folder = threading.Event(), os.open(old.state, os.O_PATH)
    lab.callback(os.close, folder)

    def chatter(path):
        with socket.socket(socket.AF_UNIX) as link, link.makefile("rb") as answers:
            link.connect(f"/proc/self/fd/{folder}/{path.name}")
            while not over.wait(0.002):
                link.sendall(b'{"command": "occupied"}\n')
                answers.readline()

    with ThreadPoolExecutor() as pool:
        talks = [pool.submit(chatter, path) for path in old.state.glob("replaced-*")]
        try:
            # Longer than a process trusts its last look at its successors' news.
            time.sleep(3)
            for _ in range(20):
                assert echoes(stream)
        finally:
            over.set()
    assert [talk.result() for talk in talks] == [None]


def test_a_start_after_a_crash_finds_the_process_that_still_drains(lab, network, client):
    club = Club(lab, network, client)
    second = club.replace()
    has_left(club.first)
    second.kill()
    assert club.is_served()
    club.admit("private")
    club.replace()
    assert club.first.wait() == 0 and not club.is_served()


def test_the_socket_of_a_replaced_process_that_was_killed_is_removed(lab, network, client):
    club = Club(lab, network, client)
    club.replace()
    has_left(club.first)
    club.first.kill()
    (left,) = club.first.state.glob("replaced-*")
    club.replace()
    assert not left.exists()


def test_an_upload_fails_no_health_check_after_a_second_restart(lab, network, client):
    host, server, _ = host_one_worker(lab, network, "--drain=10m")
    ports = {80: f"127.0.0.1:{server.args[-1]}"}
    with paused_upload(client, host.address):
        for _ in range(2):
            old = host
            host = lab.host(network, ports, "--health=80=/health", "--replace", state=old.state)
            has_left(old)
        assert old.wait() == 0
        stays_well(host)


def test_a_removal_ends_the_streams_of_a_replaced_process(lab, network, client):
    club = Club(lab, network, client)
    club.replace()
    has_left(club.first)
    assert club.is_served()
    club.config.write_text("")
    run("reload", "--state", club.host.state)
    assert club.first.wait() == 0 and "has removed a service" in club.first.log.read_text()


def test_a_frozen_process_learns_of_a_removal_from_a_successor_that_has_ended(lab, network, client):
    club = Club(lab, network, client)
    club.replace()
    has_left(club.first)
    club.first.pause()
    club.config.write_text("")
    run("reload", "--state", club.host.state)
    club.host.kill()
    club.first.resume()
    assert club.first.wait() == 0 and "has removed a service" in club.first.log.read_text()


def test_a_replaced_process_sleeps_and_wakes_with_its_successor(lab, network, client):
    club = Club(lab, network, client)
    club.replace()
    has_left(club.first)
    relays = {relay.listen for relay in network.nodes()}

    def has_links():
        lines = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
        own = [line for line in lines.splitlines() if f"pid={club.first.pid}," in line]
        return any(line.split()[3] in relays for line in own)

    eventually(has_links)
    run("sleep", "--state", club.host.state)
    eventually(lambda: not has_links())
    run("wake", "--state", club.host.state)
    assert club.is_served()
    run("sleep", "--state", club.host.state)
    eventually(lambda: not has_links())
    club.host.kill()
    assert club.first.wait() == 0


# Lends its folder as 0.4.0 does, and ends when the borrower hangs up.
OLDER_LENDER = """
import fcntl, json, os, socket, sys
os.chdir(sys.argv[1])
lock = os.open(".", os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_EX)
control = socket.create_server("control.sock", family=socket.AF_UNIX)
print(flush=True)
borrower = control.accept()[0]
assert json.loads(borrower.makefile("rb", 0).readline())["command"] == "replace"
socket.send_fds(borrower, [bytes(1)], [lock])
terms = {"services": [], "added": [], "metrics": "", "take-over": False}
borrower.sendall(bytes(1) + json.dumps(terms).encode() + b"\\n")
assert borrower.recv(1) == b""
"""


def test_a_process_that_would_take_no_news_is_not_replaced(lab, network):
    state = lab.folder("state")
    words = [sys.executable, "-c", OLDER_LENDER, state]
    older = lab.enter_context(running(*words, stdout=subprocess.PIPE))
    older.stdout.readline()
    flags = ["--network", network.file, "--state", state, "--port", "80=127.0.0.1:1", "--replace"]
    assert "before release 0.4.1" in run("serve", *flags, status=1).stderr
    assert older.wait(PATIENCE) == 0


@pytest.mark.parametrize("keys", ["earlier", "for later"])
def test_keys_that_cannot_serve_fail_a_restart(lab, network, client, keys):
    vault, state = lab.folder("vault"), lab.folder("state")
    address = run("service", "key", "default", "--state", vault).stdout.strip()
    (state / "keys").mkdir()

    def sign(name, *flags, env=None):
        words = ["service", "sign", "default", "--state", vault, "--network", network.file]
        subprocess.run([BINARY, *words, "--out", vault / name, *flags], check=True, env=env)
        return vault / name

    wrong = sign("first")
    sign("second", "--supersede").rename(state / "keys/default.signing")
    host = lab.host(network, {80: Origin(lab, "old").backend.target}, state=state)
    assert host.address == address
    if keys == "for later":
        wrong = sign("third", "--supersede", env=os.environ | wrong_by(86400))
    wrong.rename(state / "keys/default.signing")
    why = "put the newer ones back" if keys == "earlier" else "no signing key for this period"
    assert why in run("restart", "--state", state, status=1).stderr
    assert visit(client, address).by == "old"


def test_a_restart_gives_no_added_services_name_to_another(lab, network, client):
    club, vault = Club(lab, network, client), lab.folder("vault")
    port, state = f"--port=80={club.site.origins['a'].backend.target}", club.host.state
    address = run("service", "key", "chat", "--state", vault).stdout.strip()
    run("service", "add", "chat", port, "--key", vault / "keys/chat.key", "--state", state)
    club.config.write_text(club.table.replace("club", "chat"))
    assert "another key" in run("restart", "--state", state, status=1).stderr
    assert visit(client, address).by == "a"
