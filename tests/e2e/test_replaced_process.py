"""What a host must still learn from, and tell to, the replaced processes that drain."""

import signal
from contextlib import suppress

import pytest
from harness import echo, eventually, run
from harness.replicas import Replicas
from test_health import host_one_worker, paused_upload, stays_well
from test_replace import echoes, in_place


class Club:
    """A service that admits any key, with a stream that its first process carries."""

    def __init__(self, lab, network, client):
        self.site = Replicas(lab, network)
        self.config = lab.folder("config") / "host.toml"
        self.table = f'[[service]]\nname = "club"\nports.7 = "{lab.backend(echo).target}"\n'
        self.admit("any-key")
        self.flags = "--config", self.config, "--drain=10m"
        self.first = self.host = self.site.start("a", *self.flags)
        address = self.host.address_of("club")
        self.key = run("client", "key", address, "--state", client.state).stdout.strip()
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
        club.first.signal(signal.SIGSTOP)
    club.replace()
    assert second.wait() == 0
    assert frozen or club.is_served()
    club.admit("private")
    assert club.host.ask("reload")["reloaded"]
    club.first.signal(signal.SIGCONT)
    club.revoke()
    assert not club.is_served()
    assert club.first.wait() == 0 and not list(club.first.state.glob("replaced-*"))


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
