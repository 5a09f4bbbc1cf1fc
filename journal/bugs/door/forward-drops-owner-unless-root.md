# An ordinary user's forward still loses a message from a caller that has closed

**Open.**

**Found by** a model tester who tried the fixes.

**How it showed.** On Linux 7.3, a forward that an ordinary user ran for a private service lost its owner's message
if the sender closed before the forward accepted. A stall of 0.1 s was enough, and the sender exited with 0. Root's
forward lost none.

**Cause.** The fix for [forward-drops-owner](forward-drops-owner.md) holds back the caller's FIN with a socket
filter. That kernel refuses `SO_ATTACH_FILTER` on a TCP socket to a user without privilege. The fix's test ran the
forward as root.

**Tried.** The kernel names a closed socket's user until its FIN is acknowledged, which is 40 ms later, and the forward
asks in that time. As an ordinary user on 7.3, none of these gave a user after that:

| Way | Outcome |
|---|---|
| The smallest `SO_RCVBUF` and `TCP_WINDOW_CLAMP`, so that the FIN cannot leave | The least window still takes a short message and its FIN |
| `TCP_DEFER_ACCEPT`, or `TCP_QUICKACK` off | The FIN is acknowledged as soon |
| The diagnostics' notices of destroyed sockets, which queue during a stall | They name no user |
| The closed socket's cgroup, or `SO_PEERCRED` on the accepted one | The cgroup is gone with the user, and TCP has no credentials |
| `TCP_TX_DELAY`, or the least `SO_MAX_PACING_RATE` | Neither delays an acknowledgement on loopback |
| The least `TCP_MAXSEG` with the least window | A short message and its FIN still pass |

A backlog that is kept full does hold a caller in `connect`, with its user in view. But the forward is not told of it and would have to poll, each
connection then takes 1.03 s, and a stall while the backlog is open loses the next caller as before.

So the owner's message and a stranger's look alike, and taking an unknown caller for the owner would give the owner's
keys to every local user. Nor can the sender be told: the kernel completes its `connect`, `write` and `close` before the forward runs.
`connect` and `run` do not have the bug, and neither does a sender that waits for the end.

**Accepting only what it can attribute.** To reset a caller whose user is unknown cures nothing: it has gone, and its message is lost all the same, now for public services too.
The caller must be held inside `connect` until it has been named. That can be done without privilege, as a trial on plain sockets showed, three times of three as an ordinary user on 7.3:

1. The listener has `IP_MINTTL` 255, so it drops each SYN and keeps its port.
2. The caller stays in `SYN_SENT`, where the kernel lists it with its user.
3. A second socket, bound to the same port with `SO_REUSEPORT`, dials the caller. TCP's simultaneous open joins them in under 0.1 ms.

It was not built in. Nothing tells of a dropped SYN, so each forward would poll for ever, and one scan of `/proc/net/tcp` took 9 to 13 ms on a loaded machine. And a caller that a firewall redirects
to the port is listed under another address, so it would hang. That harms more users than the bug does.

**A prototype** on plain sockets then found its callers by sock_diag, and lost none of 30 messages behind stalls of 0.15 s. It failed in two other ways:

- A scan walks the kernel's whole table, and took 1.1 ms of CPU with 524,288 buckets. One every 10 ms is a ninth of a core, for an idle client.
- The dial is an ordinary one. When the caller gave up after the scan and another socket listened at its port, the forward joined that socket, in 26 of 30 tries.
  Another user would so get the owner's keys. A second look after the dial would show that, but a stall can delay it until the socket has closed, which is the bug again.

**A further trial** mended the first of those, and not the second. The listener's count of drops, in `SO_MEMINFO`, showed 30 of 30 callers and takes under 1 µs to read, so a scan is needed only when it rises.
No event comes with it, so even a sleeping client would still poll. A dial that met another listener had the same state, options and counts of segments as a simultaneous open. After a stall of 0.15 s, the second look named 0 of 30 callers.
So this design can make the loss rarer, but ends it only by risking the owner's keys.

**Again for 0.5.0.** No new way was found. A process that only accepts and names callers would pass the test, which pauses just the forward. But it would need a processor within the same 40 ms, and the forward already does nothing else.

**Again after 0.5.0.** The idea was that a listener's own options might keep its acknowledgement from reaching the caller, or make it drop the FIN for lack of memory.
As an ordinary user on 7.3, with backlogs of 0 and 16, the caller's socket was a stub with no user after 0.3 s in all 42 trials: `IP_TTL` 1, `SO_DONTROUTE`, the least `SO_SNDBUF`, `TCP_CORK`, `TCP_FASTOPEN`,
and the least buffers with a high `SO_RCVLOWAT`, or with `TCP_SAVE_SYN` and `TCP_DEFER_ACCEPT`. The kernel refuses this user a filter on purpose, so no other way to load one was sought.

**Once more,** with the options that were left: `TCP_DELACK_MAX_US` and `TCP_RTO_MIN_US` at their largest with `TCP_QUICKACK` off, `TCP_RTO_MAX_MS`, `TCP_NOTSENT_LOWAT`, `TCP_USER_TIMEOUT`, `TCP_LINGER2`, `TCP_THIN_LINEAR_TIMEOUTS`, `SO_TXTIME` and `IP_MTU_DISCOVER`.
As an ordinary user on 7.3, the caller had no user after 0.3 s in all 45 trials. That kernel has no MPTCP, so such a listener was not tried.

**Done.** A forward says as it starts if this system cannot name a closed caller.

**Test.** `test_local_users.py::test_a_forward_says_at_its_start_if_it_cannot_name_a_closed_caller`, and `test_local_users.py::test_a_forward_knows_who_closed_where_the_kernel_does_not_say`, an expected failure.
