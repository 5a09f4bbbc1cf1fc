# `/proc` led out of `run`

**Found by** the model tester for privacy.

**How it showed.** Under root's `run`, a program reached a daemon in the hidden `/run` as
`/proc/PID/root/run/...`.

**Cause.** Root's enclosure had no user namespace, so the kernel let a program into any process outside that had
its user id.

**Fix.** Root's enclosure now has a user namespace in which every id stands for itself, and a `/proc` mounted
with `hidepid=ptraceable`. Processes outside are then neither seen nor entered. Other users cannot mount such a
`/proc`, so they get a PID namespace. The enclosure is also entered through a folder that its first process
opened itself: `/proc/PID` was another process, or none, where `/proc` belonged to another PID namespace.

**Considered, and wrong guesses.** The note proposed a PID namespace for all. But servers write their process id
to files, and root's `postfix reload` from outside would then signal whichever process had that number there.

**Cost.** `run` needs Linux 5.8, and user namespaces for root too. Root inside can no longer make devices, raise
hard limits or see other users' processes. Another user's program has process ids of its own. A container that
masks parts of `/proc` or `/sys` may [refuse the mounts](run-refused-by-proc-mount.md).

**Test.** `test_run_hides_machine.py::test_no_process_outside_can_be_seen_or_gone_through`,
`test_it_works_where_proc_numbers_processes_otherwise`.

**Worse than it was thought.** `test_it_works_where_proc_numbers_processes_otherwise` was run once on 0.2.0, as root, to see it
fail. That `run` entered the machine's own namespaces in place of its enclosure's. It covered `/run` and `resolv.conf`, set the
host name, and redirected all DNS, and nobody noticed for an hour. Run that test on 0.2.0 only on a throwaway machine.
