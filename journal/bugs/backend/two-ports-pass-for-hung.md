# A backend that served a visitor at one port passed for hung at another

**Found by** a model tester. [Finding a hung backend without a probe](../linux/hung-backend-without-health.md) brought it, so no release has it.

**How it showed.** One worker listened at two ports. A visitor held it through one and called the other. After a minute the standby had the service.

**Cause.** The host looked only at the port and family where callers waited.

**Fix.** A host cannot see which listeners share a program, so a visitor at any of its backends excuses all the others, unless callers are left unattended there too. Both families are looked at.

**What failed.** At first only its own visitors counted, and a model tester held the worker through a replaced process. One that still drains now excuses every backend.

**Cost.** On a host whose other backends have visitors, a frozen one needs `--health` to be found, as in 0.4.0. Each connection takes one small allocation more.

**Left in 0.4.1.** A worker that was held for a minute through a port which the host did not know, or at another port through a draining 0.4.0, passed for hung.
Only the program's table of open files links its listeners, and a host may not read another user's. To excuse any connection on the machine would find no hang at all.

**The second fix.** The kernel does say which user made each listener. A connection that is open at any TCP or Unix listener of the same user now excuses the backend, and nothing else does.
The host's own count of its visitors is gone, and so is the excuse for a process that drains. Connections are matched by port or name, and not by their own user, since nginx's workers accept on root's listeners.

That finds more hangs on a host with several backends under users of their own. It finds fewer where a user has other servers with open connections, as root usually has. Those need `--health`.
Removing the check altogether would have saved about 150 lines, and left no check for a backend that speaks no HTTP.

**Test.** `test_deaf_backends.py::test_a_frozen_backend_yields_and_one_that_a_visitor_holds_does_not`. It holds the worker at another port, at a Unix socket, through a replaced process, and at both kinds of place where the host does not know them. It has no second family.
