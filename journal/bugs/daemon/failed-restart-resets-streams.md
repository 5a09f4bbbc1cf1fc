# A restart that failed had taken visits first

**Found by** a model tester.

**How it showed.** One service's backend was mistyped. The new process served the others for 30 s, gave up, and reset their streams. With `take-over` it also moved a shared service for good.
If another port of the same service was already down, the restart succeeded instead. One that was killed in those 30 s left a later `revoke` unconfirmed.

**Cause.** It published before it had looked at its backends, and compared their health by service.

**Fix.** It holds every service back until all that its own machine can show is well, port by port.

**Cost.** A replacement's first lookups wait for that, usually 0.1 s.

**What that left.** One that published some services and could not publish others, or failed at its last step, still failed after it had taken visits.

**Test.** The case `none` of `test_replace.py::test_one_that_fails_has_shut_no_visitor_out` and `test_a_port_that_was_down_excuses_no_other` failed without the fix.

**Why that limit stayed.** To learn whether it can publish, the new process must publish, and visitors then find it. Three cures were weighed, and none was built:

- Decide first, and publish afterwards. A service that then cannot be published is offline once the old process has left, and today it stays up.
- Publish as the old process's standby, and rise above it once decided. That would do for a lone host, but hosts that share have no order, and a third host could come between the two.
- Let a process that has failed drain without a limit. It must give the folder back, and would then need the news of revocations that only a replaced process gets. A script would also wait for its exit status.

**The second fix** is near the second of those. On trial the new process counts as *unwell*, which leaves its rank alone. So it stands by for a lone host and shares with nobody, and no third host can come between when it rises.
Unlike a standby it publishes for itself, since a host that has only been told its points may fail to publish them. That keeps the proof that the first cure gives up.
At first any descriptor that listed it counted, but a seat that cannot write still shows what it was sent. Only its own quorum counts.
Once decided it says that it is well, with no second lookup, and the old process leaves when it serves. A service that the old process lacks, or has as unwell, is held back until then.

**Cost.** One more descriptor and one more round of knocks for each service in a restart. On 50 ms links, one run each on a busy machine, a restart took 1.9 s for one service and 6.3 s for 100, where 0.5.0 took 1.7 and 5.1. No visit failed. With 100, the slowest took 2.2 s, and not 1.6.

**Limits.** The new process still takes visits on trial where the old one cannot: if that is frozen, cut off or stopping, or its backend fails during the trial.

**Tests.** `test_one_that_fails_at_its_last_step_resets_no_stream` was an expected failure. `test_one_that_cannot_publish_leaves_the_old_one` holds the proof.
