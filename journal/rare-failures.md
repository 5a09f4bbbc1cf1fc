# Tests that fail once in fifty runs

CI runs about 1,200 end-to-end tests twice, each on new keys, rings and guards. Twice in a row a commit passed a whole run
and then failed the next, in tests that had never failed for us. Ten tests that each fail once in fifty runs are enough to lose a third of all runs.

## What we tried

| Way | Cost | Found |
|---|---|---|
| The sanitized suite again, on eight cores | 15 minutes | Nothing |
| The ordinary suite, with three commands in ten started up to 0.8 s late | 7 to 9 minutes, three times | A vote cast after the quorum, at the first try. CI had shown it once |
| The same with 2 s, and 44 workers on eight cores | 10 minutes | That vote again. Two tests that expected one of eight tries to win a race. Four other failures, below |
| One suspect, 100 to 300 times, 30 at once | 3 to 7 minutes | A [fault of the product](bugs/session/transfer-blocks-its-session.md), 3 times in 218 |
| Logging each wait that used over a third of its limit | Nothing | A test that read all of `/proc/net/tcp`, which is slow and skips rows while sockets come and go |
| Pausing a unit test's process for 0.1 to 0.4 s | Seconds | Three tests that went by the real clock. Unpaused, the two that were repeated passed 435 runs |

Delays find a test's wrong assumption far sooner than repeats do, and cost no CPU. Only repeats found the product's fault.

Of the four other failures, one was our own doing. A shell that ends orphans its process group, and the kernel then
resumes a process that a test has paused. The other three fell in one minute in which a host took 5 s to stop: two false reports of an unwell
backend, and a SOCKS `04` just after a host's restart. We put them down to starvation, and did not trace them.

For 0.4.1 we tried to bring those three back, and failed. Four hosts with `--health` were paused for nine tenths of the time, for up to 0.2, 1, 3 and 6 s at once, and restarted after every third visit.
All 633 visits were served, through 211 restarts, and no `status` called a backend unwell. The hosts were not paused while they started, nor were the backends.

## What we did not do

Running a failed test again would have hidden the product's fault. Dropping the sanitized run would have halved the risk and the time,
and lost the only check of lifetimes on real processes.

## What misled us

With `sched_autogroup_enabled`, the kernel shares the CPU between sessions first, and `nice` counts only within one. A test network's
nodes each have a session, while all the tests' hosts, clients and backends share the runner's. So on a full machine those starve first.

## What is left

The thin line's test still failed once in 288 runs, with `timeout` at 29 s where it wants an answer or `busy`.
With 20 runs at once on six busy cores it failed once in 80. The cause was [the host's own test of its standby](bugs/backend/host-floods-its-thin-line.md).
