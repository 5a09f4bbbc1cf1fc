# `revoke` succeeded on a host that had not seen its sibling

**Found by** a model tester.

**How it showed.** A host restarted with its line down. `revoke` there exited 0 with nobody unconfirmed, and the other host went on serving the client.

**Cause.** It waited only for the instances in its memory, and running out of time was no error.

**Fix.** `revoke` needs a lookup that began after it, and each host's word that the revocation is on its disk. Otherwise it fails with `unconfirmed`. The name stays in the record until it succeeds, so that it can be repeated. It also waits for its own `NAME.revoked`, which it did not.

**Cost.** One lookup for each `revoke`. A lone host that is offline shuts the client out, and still fails: it cannot know that it is alone.

**Test.** `test_revocations.py::test_revoke_fails_until_a_host_that_it_once_met_has_confirmed`.
