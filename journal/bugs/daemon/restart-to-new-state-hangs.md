# `restart` started a second host in another folder

**Found by** a model tester.

**How it showed.** With `state` changed in the file, `reload --or-restart` hung, and the backend was published at a second address.

**Cause.** The new process found that folder's lock free, and simply started.

**Fix.** `restart` is refused unless the path that the new process would use leads to the locked folder. That also covers a folder that was moved.

**Test.** `test_a_restart_starts_no_second_host_in_another_folder`.
