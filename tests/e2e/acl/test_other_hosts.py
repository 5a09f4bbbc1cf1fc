"""A private host overlooks no other that is stopped."""

import shutil
import time
from contextlib import suppress

from acl.test_revocations import change, key_of
from harness import eventually
from harness.replicas import Replicas, service_of


def test_revoke_waits_for_a_host_that_was_met_while_the_service_was_public(lab, network, client):
    site = Replicas(lab, network)
    first = site.start("a")
    assert first.address
    standby = site.start("b", "--standby")
    eventually(lambda: len(service_of(first)["instances"]) == 2)
    standby.stop()
    eventually(lambda: len(service_of(first)["instances"]) == 1)
    first.stop()
    first.command.append("--private")
    first.start()
    assert first.address
    change(first, "allow", "alice", key_of(site, client.state))
    revoked = change(first, "revoke", "alice", status=None)
    assert revoked.returncode != 0


def test_a_host_that_served_alone_passes_no_revoked_byte_as_it_wakes(lab, network):
    site, client = Replicas(lab, network), lab.client(network)
    first = site.start("a", "--private")
    assert first.address
    change(first, "allow", "alice", key_of(site, client.state))
    standby = site.start("b", "--private", "--standby")
    eventually(lambda: len(service_of(first)["instances"]) == 2)
    standby.stop()
    shutil.copy(first.state / "keys/default.clients", standby.state / "keys")
    eventually(lambda: len(service_of(first)["instances"]) == 1)
    stream = lab.enter_context(client.connect(site.address))
    eventually(lambda: site.origins["a"].backend.connections)
    first.pause()
    standby.start()
    assert standby.address
    change(standby, "revoke", "alice", "--forget-silent", status=None)
    with suppress(OSError):
        stream.sendall(b"GET /late HTTP/1.0\r\n\r\n")
    time.sleep(1)
    first.resume()
    time.sleep(5)
    assert not site.origins["a"].paths["/late"]
