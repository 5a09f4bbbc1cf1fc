# A host that had been given up was waited for again

**Found by** a model tester.

**How it showed.** One of three hosts crashed, ran again for a second, and was replaced from its `keys/`. After each host's `revoke --forget-silent`, a later `revoke` failed, and named a dead run of the old host.

**Cause.** Only the runs that a host still listed were given up. One that it had dropped already came back in another host's descriptor, and brought its host with it.

**Fix.** A host remembers the last 32 runs that it dropped, and gives those up with their host.

**Considered.** Ignoring every run of that host is simpler. But a host that really returns, and is silent again before this one has heard it, would then not be waited for.

**Test.** `KnownHosts.LeaveOut*`.
