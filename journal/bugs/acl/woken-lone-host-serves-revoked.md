# A host that served alone passed a revoked client's bytes as it woke

**Found by** a model tester.

**How it showed.** A private host's standby was stopped, and the host froze, or its line was cut. The standby was started, and revoked a client. What that client then wrote on its open stream reached the first host's backend as it came back, under a second before the reset. 0.5.0 does the same.

**Cause.** The lease was the least of those from listed instances, so with none it was always held, even if the record knew another host. A lookup started after the absence, but the gate did not wait for it.

**Fix.** A host that starts knocks at this one, so a lone host is up to date for as long as it is in touch. Its link to its guard now records when it was last unheard for 5 s, and [after such a gap](../../../docs/protocol/instances.md#revocations) no byte passes until a lookup has ended.
A freeze and a stalled line both show as that gap, and both before the backlog is read.

| Considered, and not built | Why not |
|---|---|
| Shut the gate when the host's pulse finds a freeze | The backlog may be read before that timer runs, and a line that only stalls is noticed by nothing |
| Treat a stopped host as a silent one, with a lookup every 3 s | Every service that ever had a standby would pay that for good, and would stop whenever its arc had no quorum |

**Cost.** Such a host's first byte after an idle link waits for a lookup, which a new visit overlaps with its join. With no quorum that takes up to 12 s. A host that has never met another, or has given it up, pays nothing.

**Left.** A lone host that hears its guard, but that no knock reaches, goes on serving. So does one whose lookup fails, since no relay may stop a lone host.

**Tests.** `StoppedStandby.*`, and `test_other_hosts.py::test_a_host_that_served_alone_passes_no_revoked_byte_as_it_wakes`.
