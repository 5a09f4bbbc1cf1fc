# A sanitized relay once never came up

**Found by** `test_a_minute_of_faults`, once, under AddressSanitizer on a loaded machine.

**How it showed.** All 20 relays and authorities were killed and started. One relay, which held no seat, logged nothing, did not end, and did not answer its
control socket for 45 s.

**Cause.** Likely, and not proved on the relay. It starts the thread that checks puzzles, and a few milliseconds later forks the child that checks its store.
GCC 12's sanitizer does not lock its allocator around a fork, and a thread allocates as it starts. If it loses its CPU just then, the child waits for ever
for that lock, and the relay for the child. A program of ten lines that starts an idle thread and forks hung in 49 of 600 runs, and in 0 of 600 once it waited for the thread.
The released program is not affected, since glibc's allocator is safe across a fork.

**Fix.** A pool of threads is constructed only when each has started.

**What failed.** We first blamed the disk's thread, which `strace` shows to start after the fork. 3,995 starts of the sanitized relay all came up, and so did 200
openings of a store right after new threads in one process. A stalled disk remains another possible cause: if it shows again, see whether the relay has a child.

**Cost.** A start waits for its threads to be scheduled once.

**Test.** `Workers.HaveStartedWhenTheirConstructorReturns`, which failed five times of five without the fix. `test_a_minute_of_faults` is unchanged.
