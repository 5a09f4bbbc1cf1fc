# After a host is lost, `allow` warns of it for good

**Found by** a model tester.

**How it showed.** `allow` asked to be repeated "once all hosts are in touch", on a host that had not given the lost one up.

**Cause, as read.** Only `revoke` has `--forget-silent`, and it needs a client to revoke.

**Open.** No attempt has been made yet.

**Test.** None yet.
