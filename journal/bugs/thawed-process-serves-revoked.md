# A process that froze as it was replaced passed a revoked client's bytes (open if it was public)

**Found by** a model tester who tried the fixes to `revoke`.

**How it showed.** A lone host's old process was frozen within 0.1 s of its successor's start. `revoke` exited 0. The client then wrote on 12 open streams, and the backend got all 12 when the process woke.

**Cause.** The successor waits for a silent run's lease to end. But a lease ran out only for want of a sibling's word, and the old process had not yet met one.

**Fix.** A process has a lease from the moment that it lends its folder. Until it meets another process, only a quorum of directories renews that.

**Cost.** Such a process's private streams wait if it reaches neither its successor nor a quorum for 6 s.

**Open.** A public service has no lease, so the same happens if the replacement is what makes it private. With several loops, `revoke` used to exit 1 there, as it waited for loops that had ended. Since that was mended it exits 0, as with one loop.
We tried shutting the streams' gate after a freeze, until the successor's news had been read. That changed nothing, since public streams pass no gate. Giving each of them one was not tried.

**Test.** `test_revoke_holds_for_a_process_that_paused_before_it_met_its_successor`. Expected to fail: `test_revoke_holds_for_a_public_process_that_paused_as_it_was_replaced`.
