# A restart that added a client failed for lacking it

**Found by** a model tester. [Keeping the old lists on trial](../acl/failed-restart-revokes-clients.md) caused it.

**How it showed.** One file was rolled out to two shared hosts. One reloaded, and the other's `restart` exited 1 after 30 s.

**Cause.** The new process was unwell for lacking the other host's client, whom it could admit only after it had succeeded.

**Fix.** Only its backends' health counts towards catching up.

**Test.** `test_replace.py::test_a_new_client_that_a_sharing_host_gets_first_fails_no_replacement`.
