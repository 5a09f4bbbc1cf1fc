"""What `allow`, `revoke` and `reload` report is what holds, whatever the disk does."""

import resource
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness import eventually, run
from harness.valves import Valve
from guides.test_guide_developer import Control, empty_host
from replica.test_standby import answerer, saying, service

PORTS = {"ports": {"80": "unix:a"}, "framed": True}


class Private:
    """A private service, and one client with a key for it."""

    def __init__(self, lab, network, client, added=False, flags=()):
        self.client = client
        self.port = [f"--port=80={saying(lab, b'1').target}", "--framed"]
        if added:
            self.host = empty_host(lab, network, *flags)
            self.address = self.add()
        else:
            self.host = lab.host(network, {}, *self.port, "--private", *flags)
            self.address = self.host.address
        self.key = run("client", "key", self.address, "--state", client.state).stdout.strip()
        self.file = self.host.state / "keys/default.clients"

    def command(self, *words, status=0):
        return run(*words, "--state", self.host.state, status=status)

    def add(self):
        return self.command("service", "add", "default", *self.port, "--private").stdout.split()[1]

    def allow(self, status=0):
        return self.command("service", "allow", "default", "alice", self.key, status=status)

    def revoke(self, status=0):
        return self.command("service", "revoke", "default", "alice", status=status)

    def admits(self):
        return answerer(self.client, self.address, None) == b"1"

    @contextmanager
    def full_disk(self):
        resource.prlimit(self.host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        yield
        resource.prlimit(self.host.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)


@contextmanager
def faulty_syncs(pid, fault, *more):
    command = ["strace", "-f", "-o", "/dev/null", "-p", pid, f"--inject=fsync:{fault}", *more]
    with subprocess.Popen([str(word) for word in command], stderr=subprocess.PIPE) as strace:
        try:
            if b"attached" not in strace.stderr.readline():
                pytest.skip("tracing a daemon needs root")
            yield
        finally:
            strace.terminate()


def test_a_revocation_that_met_a_full_disk_holds_and_is_stored_later(lab, network, client):
    private = Private(lab, network, client)
    private.allow()
    assert private.admits()
    with private.full_disk():
        assert "only in memory" in private.revoke(status=1).stderr
        private.command("reload")
        assert not private.admits() and not private.host.status()["healthy"]
        private.revoke(status=1)
    eventually(lambda: "alice" not in private.file.read_text(), "the list to be stored")
    private.revoke()
    eventually(lambda: private.host.status()["healthy"])


def test_a_revocation_that_met_a_full_disk_and_no_network_outlasts_a_kill(lab, network, client):
    valve = Valve(lab)
    private = Private(lab, network, client, flags=valve.flags)
    private.allow()
    assert private.admits()
    valve.hold()
    resource.prlimit(private.host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for _ in range(2):
        private.revoke(status=1)
    private.host.kill()
    # The valve keeps the descriptor that has the revocation.
    command = private.host.command
    command[command.index(valve.flags[1])] = Valve(lab).flags[1]
    assert "alice" in private.file.read_text()
    private.host.start()
    assert private.host.address and not private.admits()
    private.revoke()
    private.allow()
    private.host.stop()
    private.host.start()
    assert private.host.address
    eventually(private.admits)


def test_a_revocation_that_is_not_stored_outlasts_its_service(lab, network, client):
    private = Private(lab, network, client, added=True)
    private.allow()
    with private.full_disk():
        private.revoke(status=1)
        private.command("service", "remove", "default")
        private.add()
        assert not private.admits()


def test_an_allow_that_fails_after_its_rename_lets_nobody_in(lab, network, client):
    private = Private(lab, network, client)
    with faulty_syncs(private.host.pid, "error=EIO", "-P", private.file.parent):
        assert "outcome is unknown" in private.allow(status=1).stderr
        assert "alice" not in private.file.read_text()
        assert "not stored" in private.host.status()["trouble"]
    private.revoke()
    private.command("reload")
    assert not private.admits()


def test_an_allow_that_cannot_be_written_back_is_not_in_the_list(lab, network, client):
    private = Private(lab, network, client)
    # The new list is synced. Its folder is not, and nor is the old list.
    paths = ["-P", private.file.parent, "-P", f"{private.file}.draft"]
    with faulty_syncs(private.host.pid, "error=EIO:when=2+", *paths):
        assert "outcome is unknown" in private.allow(status=1).stderr
        assert not private.file.exists() or "alice" not in private.file.read_text()


def test_a_reload_reads_the_list_of_a_service_that_was_added(lab, network, client):
    private = Private(lab, network, client, added=True)
    private.allow()
    assert private.admits()
    private.file.write_text("# Nobody\n")
    private.command("reload")
    assert not private.admits()
    private.file.write_text("alice = 1\n")
    assert "default.clients:1" in private.command("reload", status=1).stderr


def key_for(lab, private):
    return run("client", "key", private.address, "--state", lab.folder("other")).stdout.strip()


@pytest.mark.parametrize("slip", ["checksum", "syntax", "too many"])
def test_no_command_replaces_an_edit_that_a_reload_would_refuse(lab, network, client, slip):
    private = Private(lab, network, client)
    keys = {name: key_for(lab, private) for name in ("bob", "carol", "dave")}
    private.allow()
    for name in ("bob", "carol"):
        private.command("service", "allow", "default", name, keys[name])
    mended = "".join(f'{name} = "{key}"\n' for name, key in keys.items())
    slips = {
        "checksum": private.file.read_text().splitlines()[0],
        "syntax": "alice",
        "too many": "\n".join(f'c{number} = "{number:064x}"' for number in range(300)),
    }
    edit = f"{slips[slip]}\n{mended}"
    private.file.write_text(edit)
    for name, key in (("dave", keys["dave"]), ("alice", private.key)):
        said = private.command("service", "allow", "default", name, key, status=1).stderr
        assert "nothing has changed" in said and "default.clients" in said
    assert "not stored" not in private.host.status().get("trouble", "")
    private.command("service", "revoke", "default", "bob", status=1)
    assert service(private.host)["clients"] == ["alice", "carol"]
    assert "default.clients" in private.host.status()["trouble"]
    assert private.file.read_text() == edit
    private.file.write_text(mended)
    private.command("reload")
    assert service(private.host)["clients"] == ["carol", "dave"] and not private.admits()
    private.command("service", "revoke", "default", "bob")
    assert "bob" not in private.file.read_text() and "dave" in private.file.read_text()
    eventually(lambda: private.host.status()["healthy"])


@pytest.mark.parametrize("verb", ["allow", "revoke"])
def test_a_command_that_once_failed_undoes_no_later_edit(lab, network, client, verb):
    private = Private(lab, network, client)
    alice, bob = (key_for(lab, private) for _ in range(2))
    if verb == "revoke":
        private.allow()
    with private.full_disk():
        getattr(private, verb)(status=1)
    eventually(lambda: private.host.status()["healthy"])
    private.file.write_text(f'alice = "{alice}"\n')
    private.command("service", "allow", "default", "bob", bob)
    assert service(private.host)["clients"] == ["alice", "bob"]


def test_requests_are_answered_when_their_service_is_removed(lab, network, client):
    valve = Valve(lab)
    private = Private(lab, network, client, added=True, flags=valve.flags)
    publishing, allowing = Control(private.host), Control(private.host)
    valve.hold()
    publishing.send(command="publish", name="default")
    allowing.send(command="allow", name="default", client="alice", key=private.key)
    eventually(lambda: service(private.host).get("clients"))
    private.command("service", "remove", "default")
    assert publishing.answer()["error"]
    assert allowing.answer() == {"allowed": "alice", "published": False}
    assert "alice" in private.file.read_text()


def test_an_add_that_waits_outlasts_a_reload_with_later_keys(lab, network):
    valve = Valve(lab)
    host = empty_host(lab, network, *valve.flags)
    adding = Control(host)
    valve.hold()
    adding.send(command="add", name="wiki", **PORTS)
    eventually(lambda: host.status()["services"])
    run("service", "retire", "wiki", "--state", host.state)
    run("reload", "--state", host.state)
    assert "its retirement is not published" in adding.answer()["message"]


def test_a_revoked_client_no_longer_reaches_the_host(lab, network, client):
    private, other = Private(lab, network, client), lab.client(network)
    key = run("client", "key", private.address, "--state", other.state).stdout.strip()
    private.command("service", "allow", "default", "bob", key)
    private.allow()
    users = [f"user{number}" for number in range(2)]
    assert private.admits() and answerer(other, private.address, users[0]) == b"1"
    private.revoke()

    def is_unheard():
        before = service(private.host)["refused"]
        return not private.admits() and service(private.host)["refused"] == before

    eventually(is_unheard, seconds=30)
    assert all(is_unheard() for _ in range(5))
    assert [answerer(other, private.address, user) for user in users] == [b"1", b"1"]


@pytest.mark.parametrize("added", [False, True])
def test_no_reload_undoes_a_request_that_raced_it(lab, network, client, added):
    private = Private(lab, network, client, added)
    control, reloader = Control(private.host), Control(private.host)

    def change():
        for _ in range(8):
            private.allow()
            assert service(private.host)["clients"] == ["alice"]
            private.revoke()
            assert not service(private.host).get("clients")
            assert "alice" not in private.file.read_text()
            assert control.ask(command="add", name="wiki", **PORTS)["address"]
            assert len(control.ask(command="list")["services"]) == 2
            control.ask(command="remove", name="wiki")
            assert len(control.ask(command="list")["services"]) == 1

    with ThreadPoolExecutor(1) as pool:
        changes = pool.submit(change)
        while not changes.done():
            assert reloader.ask(command="reload") == {"reloaded": True}
        changes.result()
    assert not private.admits()


def test_an_add_that_timed_out_on_the_disk_serves_nothing(lab, network):
    host = empty_host(lab, network)
    control = Control(host)
    # The tracer lets the sync go when it ends.
    with faulty_syncs(host.pid, "delay_enter=100s", "-P", host.state / "keys"):
        answer = control.ask(command="add", name="wiki", **PORTS)
        assert answer["error"] == "timeout"
    # This waits for the same disk.
    assert control.ask(command="add", name="blog", **PORTS)["address"]
    assert [each["name"] for each in control.ask(command="list")["services"]] == ["blog"]
