"""What has arrived for a backend outlasts its service, but not its sender's revocation."""

import signal
import socket
import time

import pytest
from harness import PATIENCE, eventually, run
from harness.delivery import narrow_listener, read_to_any_end
from harness.replicas import service_of

SIZE = 200_000


class Upload:
    """It has arrived at the host, and its backend has yet to read."""

    def __init__(self, lab, network, client, private, *flags):
        listener, target = narrow_listener(lab)
        self.host = lab.host(network, {7: target}, *flags)
        self.target = target
        assert self.host.address
        self.words = ["other", f"--port=7={target}", *["--private"] * private, *flags[1:]]
        address = self.service("add", *self.words).split()[1]
        if private:
            key = run("client", "key", address, "--state", client.state).stdout.strip()
            self.service("allow", "other", "alice", key)
            eventually(lambda: not client.ask("check", address).get("error"))
        self.visitor = lab.enter_context(client.connect(address, 7))
        self.visitor.sendall(bytes(SIZE))
        self.visitor.shutdown(socket.SHUT_WR)
        self.backend = lab.enter_context(listener.accept()[0])
        self.backend.settimeout(PATIENCE)
        time.sleep(2)

    def service(self, *words):
        return run("service", *words, "--state", self.host.state).stdout


@pytest.mark.parametrize("private", [False, True])
@pytest.mark.parametrize("flags", [[], ["--loops=2", "--shared"]])
def test_removing_a_service_drops_no_byte_that_had_arrived(lab, network, client, private, flags):
    upload = Upload(lab, network, client, private, *flags)
    upload.service("remove", "other")
    with pytest.raises(ConnectionResetError):
        upload.visitor.recv(1)
    assert len(read_to_any_end(upload.backend)) == SIZE


def test_a_host_that_stops_waits_for_the_backend_of_a_removed_service(lab, network, client):
    upload = Upload(lab, network, client, False)
    upload.service("remove", "other")
    upload.host.signal(signal.SIGTERM)
    time.sleep(2)
    assert len(read_to_any_end(upload.backend)) == SIZE
    upload.backend.close()
    assert upload.host.wait() == 0


@pytest.mark.parametrize("restarts", [False, True])
def test_revoking_a_client_drops_what_it_sent_before_a_removal(lab, network, client, restarts):
    upload = Upload(lab, network, client, True, "--drain=10m")
    upload.service("remove", "other")
    if restarts:
        old = upload.host
        upload.host = lab.host(network, {7: upload.target}, "--replace", state=old.state)
        assert upload.host.address
        eventually(lambda: "has taken this host's place" in old.log.read_text())
    upload.service("add", *upload.words)
    upload.service("revoke", "other", "alice")
    assert len(read_to_any_end(upload.backend)) < SIZE


@pytest.mark.parametrize("is_removed_first", [False, True])
def test_no_loop_passes_a_strangers_bytes_to_a_service_made_private(
    lab, network, client, is_removed_first
):
    listener, target = narrow_listener(lab)
    host = lab.host_many(network, {"default": {7: target}}, "--loops=2", "--shared")
    address, config = host.address, host.state.parent / "host.toml"
    eventually(lambda: len(service_of(host)["instances"]) == 2)
    backends = []
    for number in range(12):
        lab.enter_context(client.connect(address, 7, str(number))).sendall(bytes(SIZE))
        backends.append(lab.enter_context(listener.accept()[0]))
    public = config.read_text()
    if is_removed_first:
        config.write_text(public.replace('"default"', '"other"'))
        run("reload", "--state", host.state)
    config.write_text(public.replace('"default"', '"default"\nprivate = true'))
    run("reload", "--state", host.state)
    for backend in backends:
        backend.settimeout(PATIENCE)
        assert len(read_to_any_end(backend)) < SIZE
