"""An open bug: a public service stores no record of its other hosts."""

from acl.test_revocations import change, key_of
from harness import eventually, known_issue, promised
from harness.replicas import Replicas, service_of


@known_issue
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
    with promised():
        assert revoked.returncode != 0
