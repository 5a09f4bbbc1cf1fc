# A backend that served a visitor at one port passed for hung at another

**Found by** a model tester. [Finding a hung backend without a probe](../linux/hung-backend-without-health.md) brought it, so no release has it.

**How it showed.** One worker listened at two ports. A visitor held it through one and called the other. After a minute the standby had the service.

**Cause.** The host looked only at the port and family where callers waited.

**Fix.** A host cannot see which listeners share a program, so a visitor at any of its backends excuses all the others, unless callers are left unattended there too. Both families are looked at.

**What failed.** At first only its own visitors counted, and a model tester held the worker through a replaced process. One that still drains now excuses every backend.

**Cost.** On a host whose other backends have visitors, a frozen one needs `--health` to be found, as in 0.4.0. Each connection takes one small allocation more.

**Left.** A worker that is held for a minute through a port which the host does not know, or at another port through a draining 0.4.0, passes for hung.
Only the program's table of open files links its listeners, and a host may not read another user's. To excuse any connection on the machine would find no hang at all.
`test_a_backend_that_is_held_through_a_port_unknown_to_its_host_is_well` is expected to fail.

**Built for 0.5.0, and taken out.** The kernel does say which user made each listener. `two-ports-pass-for-hung.patch` excuses a backend while any TCP or Unix listener of the same user has a connection open.
That ended the false verdict. But root usually has such a connection, so a frozen server of root's, or of a desktop's user, never yielded. The test passed only once each server had a user of its own.
It traded a rare false verdict for a common missed one. Removing the check would miss them all.

**Test.** `test_deaf_backends.py::test_a_frozen_backend_yields_and_one_that_a_visitor_holds_does_not`. Without the fix it fails for another port, a Unix socket and a replaced process. It has no second family.
