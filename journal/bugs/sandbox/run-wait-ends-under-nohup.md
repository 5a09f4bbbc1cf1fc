# A hang-up ended `run`'s wait under `nohup`

**Found by** a model tester who tried the fixes, as a lead.

**How it showed.** The program had ended, and its last bytes were still on their way. SIGHUP made `run` reset them and exit 1.

**Cause.** The loop blocks the signals that it handles, and the kernel queues a blocked signal even if it is ignored.

**Fix.** A signal that `run` was started to ignore does not end the wait. That holds for SIGINT and SIGQUIT in a script's background job too. A running program is still passed each.

**Cost.** None.

**Test.** `test_run_waiting.py::test_a_hang_up_does_not_end_the_wait_of_run_under_nohup`.
