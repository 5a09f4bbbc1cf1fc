# A restart that failed had taken visits first

**Found by** a model tester.

**How it showed.** One service's backend was mistyped. The new process served the others for 30 s, gave up, and reset their streams. With `take-over` it also moved a shared service for good.
If another port of the same service was already down, the restart succeeded instead. One that was killed in those 30 s left a later `revoke` unconfirmed.

**Cause.** It published before it had looked at its backends, and compared their health by service.

**Fix.** It holds every service back until all that its own machine can show is well, port by port.

**Cost.** A replacement's first lookups wait for that, usually 0.1 s.

**Limits.** One that publishes some services and cannot publish others still fails after it has taken visits. They then have `--drain` to finish, as after any restart.

**Test.** The case `none` of `test_replace.py::test_one_that_fails_has_shut_no_visitor_out` and `test_a_port_that_was_down_excuses_no_other` failed without the fix.

**Why that limit stays.** To learn whether it can publish, the new process must publish, and visitors then find it. Three cures were weighed, and none was built:

- Decide first, and publish afterwards. A service that then cannot be published is offline once the old process has left, and today it stays up.
- Publish as the old process's standby, and rise above it once decided. That would do for a lone host, but hosts that share have no order, and a third host could come between the two.
- Let a process that has failed drain without a limit. It must give the folder back, and would then need the news of revocations that only a replaced process gets. A script would also wait for its exit status.
