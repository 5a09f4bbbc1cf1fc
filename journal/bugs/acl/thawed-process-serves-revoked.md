# A process that froze as it was replaced passed a revoked client's bytes

**Found by** a model tester who tried the fixes to `revoke`.

**How it showed.** A lone host's old process was frozen within 0.1 s of its successor's start. `revoke` exited 0. The client then wrote on 12 open streams, and the backend got all 12 when the process woke.
The same happened if the old process was public, and the replacement made the service private.

**Cause.** The successor waits for a silent run's lease to end. But a lease ran out only for want of a sibling's word, and the old process had not yet met one.
A public service has no lease at all. The news that it was private waited on the socket for successors, and the process read its links first.

**Fix, if it was private.** A process has a lease from the moment that it lends its folder. Until it meets another process, only a quorum of directories renews that.

**Fix, if it was public.** Every stream now passes the gate. While a process has lent its folder, the gate is open only if, in some 20 ms of the last 2 s, each connection to the socket for successors stood still or ran out of input, which shows that nothing waited there unread.
Further loops go by the first one's finding. [revoke-outruns-news](revoke-outruns-news.md) has what the successor must wait for.

**What failed.** Shutting the gate after a freeze changed nothing while public streams did not pass it.
The next version wanted 20 ms with no request at all. A model tester starved a draining process, or reloaded its successor in a loop, and its streams stalled and were reset. `test_a_stream_goes_on_while_its_process_is_asked_without_pause` has that.

**Rejected.** A lease for public streams would stall them whenever the successor hangs and the directories are slow. A fixed wait after each freeze would have to be 5 s, which is all of the default drain.

**Cost.** A lent process's private streams wait if it reaches neither its successor nor a quorum for 6 s. Each public stream has one more wrapper.
In one run each with 600 services, a public stream went on 0.12 s after its process woke, against 0.02 s before. With a successor that hung for 12 s and was killed, the longest gap between echoes sent every 0.1 s was 0.1 s.
A frozen process of 0.4.0 has none of this.

**Test.** `test_revoke_holds_for_a_process_that_paused_before_it_met_its_successor`, `test_revoke_holds_for_a_public_process_that_paused_as_it_was_replaced` and `MembershipTest.AHostConfirmsOnlyOnceItHasToldItsEarlierRuns`.
`test_a_public_stream_outlasts_its_processs_pause_and_a_successor_that_hangs_and_dies` guards against a stall.
