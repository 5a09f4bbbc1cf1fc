# A crowd's confirmed connections to a distant backend were reset

**Found by** a model tester.

**How it showed.** A backend 1 ms away had a backlog of 5 and took 50 connections a second. Of 300 visits in crowds of 100, up to 66 were confirmed and then reset. If the backend spoke first, they hung for 40 s before that.

**Cause.** Up to 64 dials left at once. The far kernel answers each SYN that finds one place free, some with cookies, and forgets those whose place has gone a round trip later. To the host they had connected.

**Fix.** A backend that this machine's kernel does not show is dialled for one visitor at a time. Each dial's last ACK then arrives before the next SYN.
At first each port of each loop took its own turns, and with eight loops 45 of 300 were still reset. Now they share one line, `DialTurn`.
A window that shrinks on loss was rejected, since the first overflow already loses connections. So was dialling again after a reset, which could deliver a request twice.

**Cost.** One new connection for each round trip to the backend.

**What failed.** A window that grows by one for each five dials that work, and is 1 for a minute after any timeout. It was tried with plain sockets at 50 ms, against a server that speaks first,
takes 100 connections at full speed, and then 10 or 2 a second. These are the connections, of 250, that opened and got nothing in 70 s, from one run each:

| Backlog | Window of 1 | Up to 4 | Up to 16 |
|---|---|---|---|
| 1 | 0, 0 | 2, 2 | 11, 13 |
| 5 | 0, 0 | 0, 0 | 9, 12 |
| 64 | 0, 0 | 0, 0 | 0, 12 |

The host cannot learn a backlog except by overfilling it. So 0.4.1 kept the cost.

**Built, and taken out.** 707a7360 dialled a long queue as one batch, and confirmed each connection once it had stood for 1.2 s and a keep-alive was acknowledged. A model tester broke that twice.
With `TCP_DEFER_ACCEPT`, 98 of 100 visits were confirmed and hung for 30 s. A backend that allows 1 s for a first byte gave as many an empty answer.

**Since 0.5.0** a [window of up to five dials](../../dial-window.md) has replaced the one, and `DialTurn`. That entry has what it loses.

**Limits.** Health probes, other hosts and the backend's other clients take no turn, so many of those at once can still overfill it.

**Test.** `test_distant_backends.py::test_a_crowd_that_is_larger_than_its_backlog_is_served_or_busy`.
It fails on 0.4.0.
