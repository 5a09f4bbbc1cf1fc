# News for systemd was dropped if its queue was full

**Found by** a model tester, by reading.

**How it showed.** A stand-in for systemd whose socket was full never got `MAINPID=`. The real one would take the old process's exit for the unit's, and end the new host.

**Cause.** The one try to send did not wait, and its result was ignored.

**Fix.** `ServiceManager` keeps what is unsent, in order, and tries again. A process that exits waits up to 30 s for that.

**Test.** `test_replace.py::test_a_service_manager_whose_queue_was_full_still_learns_of_the_new_process`. It has not been tried under systemd.
