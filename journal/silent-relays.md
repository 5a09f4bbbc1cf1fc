# Noticing a relay that has gone silent

## The problem

A killed relay resets its connections, and everyone knows at once. A frozen one, or one behind a cut
cable, says nothing, and its kernel still accepts connections. On the yardstick's `freeze`, Tor fails
6–11% of new visits and 40–52% of those on open circuits. Yet with 3,000 relays all linked to each
other, links cannot carry heartbeats: one ping each way every second would be 6,000 cells a second
for every relay.

## Options

| Option | Verdict |
|---|---|
| Heartbeats on every link | Too costly, as above |
| Ping whenever a link has sent and not heard | The last cell of most exchanges has no answer, so on the seldom-used links of a large network this adds two cells to about every other use. Not built. |
| **Ping when a new channel gets no answer, or the roster marks the peer down** | Chosen. Free in calm. |

That leaves circuits that were open and idle, which nobody notices until the down mark, about 6 s.
The ends cover the gap: a visit hedges, and a session that misses an acknowledgement resumes.

A host is the exception, since its visitors cannot tell it that its guard is frozen. It pings a quiet
guard every 5 s, and every 0.5 s while it has visitors.

## What we got wrong

- **Two links to one peer.** Relays that dial each other at the same moment keep both links, and only
  the listed one was probed. We found out from a session whose half-circuit still looked whole 55 s
  after a freeze. Now when a link ends, its twin takes its place and is probed too.
- **Waiting for the link to die.** A standby guard takes over after 0.7 s of silence, but a link is
  given up only after 2.7 s, since closing one breaks every session on it. The host's introduction
  circuits sat on the frozen link for those two seconds. They are cheap to rebuild, so now they move
  with the guard, and sessions stay.

`freeze` at 50 ms, p99 to first byte of new visits after the fault, with seven runs side by side on a
machine at a load average near 100. Changes to the client's hedging fall between the two rows too, so
the gain is not all from the two fixes above.

| Version | Seeds 1, 2, 3, 4 | Failed visits |
|---|---|---|
| `baseline` | 9.9, 10.6, 10.7, not run | 1 |
| `76e5885` | 3.4, 4.4, 4.8, 4.6 | 0 |

## Smaller choices

A relay that closes a link with circuits dials that peer again, within its probe budget and 20 times at most, so that both ends know that the link has gone.
