# `publish` blamed the directories, which had not been asked

**Found by** a model tester, on a second host with the same key.

**How it showed.** It answered `no_quorum` at once.

**Cause.** Every publication that ended unacknowledged was called that. A host has nothing to publish while it looks for another, has no point yet, or stops, and once it has given way.

**Fix.** Those are `failed`, with the service's own trouble.

**Cost.** None.

**Test.** `test_standby.py::test_publish_says_why_a_host_is_not_publishing`.
