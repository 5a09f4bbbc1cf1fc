# A restored host's `revoke` did not wait for its standby

**Found by** a model tester.

**How it showed.** A host was restored from `keys/` while its standby was off. `revoke` exited 0, and the standby later served the client.

**Cause.** The hosts that it had met were only in `NAME.listed`, which no backup has.

**Fix.** `keys/NAME.hosts` has them too, and a start merges both.

**Left.** 0.4.0 stored no hosts, so one that is off through an upgrade is unknown until they meet. The changelog has that step.

**Test.** `test_a_host_restored_from_its_keys_still_waits_for_its_standby`.

**In 0.5.0** a host that no file names and no descriptor lists is a [known limit](copied-keys-hide-their-host.md). That also covers a backup from before the two first met.
