# A private host stalled all its streams if its successor hung

**Found by** a model tester who tried the fix in [thawed-process-serves-revoked](../acl/thawed-process-serves-revoked.md), which caused it. No release had it.

**How it showed.** A lone private host's successor froze just after it had borrowed the folder. From 6 s later no byte passed, for 49 s, even if the successor was killed.

**Cause.** Lending the folder starts a lease, but nothing ran the review that renews it, if visitors had been about before.

**Fix.** The first byte that asks for a lent process's lease starts the renewals.

**Test.** `test_a_private_host_goes_on_while_its_successor_hangs` failed 10 runs of 10 without the fix.
