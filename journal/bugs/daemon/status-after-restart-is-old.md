# `status` straight after `restart` came from the old process

**Found by** a model tester.

**How it showed.** 3 of 30 under load said "it is stopping", with the old version.

**Cause.** The old process answers `restart` a step before the new one opens its control socket.

**Fix.** The new process puts its control socket in place before it tells the old one to leave.

**What failed.** At first the command waited until `status` had the new process's id. That left out programs on the control socket.

**Test.** `test_somebody_always_listens_and_after_a_restart_it_is_the_new_process`.
