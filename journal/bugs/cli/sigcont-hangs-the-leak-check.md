# A sanitized daemon logged "stopped" and never exited

**Found by** a run of the whole suite under sanitizers on crowded cores, in `test_a_revocation_binds_a_process_that_was_not_private_two_restarts_ago[False]`.

**Cause.** The test sent SIGCONT to a process that was not paused, just as it exited. LeakSanitizer stops the threads by `ptrace`, and SIGCONT cancels that stop, so it waits for ever.
Under a stream of SIGCONT, the sanitized `lanternhouse --version` hung in 3 runs of 4, and without it in none of 15. Every `Daemon.stop` and `testnet down` ran the same risk. Release builds do not.

**Fix.** The harness resumes only a daemon that it has paused, and `testnet down` sends SIGCONT before SIGTERM.
