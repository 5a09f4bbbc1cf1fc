# `revoke` on one standby did not wait for another

**Found by** a model tester.

**How it showed.** Two standbys started together, and ran beside the first host for over a minute. One was stopped, and `revoke` on the other exited 0. The stopped one later served the client.

**Cause.** Each had looked the descriptor up before the other was in it. A standby then checks only its leader, which named no other host. The same held for any host that came and went while the revoking one was off.

**Fix.** Hosts [tell each other](../../../docs/protocol/instances.md#known-hosts) of the hosts that they know, in their knocks. A host does not confirm a revocation until it has told the asker of them all, so `revoke` cannot outrun the news.
Two more ways past the record are closed. A host that only announced itself, with a knock that had no points, was not recorded. Nor was one that was met while the service was still public. At first that was remembered only until a restart, since a public service stored no record. It now writes `NAME.hosts` once it has met another host.

**What failed.** The first plan put the hosts in the answer, which has one spare byte. A second lookup on the standby would have passed the script, and missed the host that came and went. A shared set with tombstones would have made every new host wait for all that were ever given up.

**Cost.** With two hosts, none. With more, at most one knock for each pair when a host is new. A new host also waits for a dead one that another has not given up, until `--forget-silent` is run on it.

**Left.** A host of 0.5.0 tells of nobody.
And [a copy of `keys/` that no host has ever heard](../acl/copied-keys-hide-their-host.md) cannot be known of.

**Tests.** `KnownHosts.Include*`, `KnownHosts.AreToldBeforeARevocationIsConfirmed`.
Also `test_other_hosts.py::test_revoke_waits_for_a_host_that_was_met_while_the_service_was_public`.
