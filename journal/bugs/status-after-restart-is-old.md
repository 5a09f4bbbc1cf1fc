# `status` straight after `restart` came from the old process

**Found by** a model tester.

**How it showed.** 3 of 30 under load said "it is stopping", with the old version.

**Cause.** The old process answers `restart` a step before the new one opens its control socket.

**Fix.** The command waits, for up to 10 s, until `status` has the new process's id.

**Not changed.** A program on the control socket must compare the two `pid`s itself, so the tester's script, which is one, can still fail. An old process with no streams ends at once, and would have to be kept alive to answer later.

**Test.** `test_restart_returns_only_when_the_new_process_answers`.
