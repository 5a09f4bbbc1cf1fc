# Two circuits, against leaving a slow one

A session stayed on its first path however slow that was, and [slow relays were a page's whole tail](pages-on-real-lines.md#the-rest). We built both cures, with one trigger.

## When a path is slow

A low rate does not show it, since the backend or the reader may be what is slow. A queue does: the client's own record waits for its acknowledgement behind the download.
That needs no word from the host, and is known about 1 s after the first byte. By arithmetic a visit then takes 1.3 s and the host's first record on it 0.5 s, so neither cure can help a transfer of under 3 s.
On `lines` it fired about 90 times for 150 transfers. Each costs a visit with no lookup.

Asking for every large transfer would save 0.6 s, and add a visit to most pages of over 200 kB. We did not try it.

## The comparison

[Leaving](second-circuit-leave.patch) resumes the session on the new circuit, and needs no change to the wire. [Striping](../docs/protocol/session.md#two-circuits) uses both, and closes the slower when the session is idle.

| `lines`: a 1 MiB page's p50; p95, in seconds | Neither | Leaving | **Striping** |
|---|---|---|---|
| Real processes with BBR and capped weights; one run each, with different guards. Striping's first form | 3.8; 9.4 | 4.7; 8.5 | 3.6; 6.9 |
| Simulated, with cubic, uncapped weights and no uploads: seed 1 | 7.6; 20.7 | 8.0; 16.2 | 5.8; 15.4 |
| Seed 2 | 6.3; 12.5 | 6.3; 12.2 | 5.3; 9.8 |
| Seed 3 | 7.2; 15.7 | 7.3; 17.7 | 6.5; 14.1 |
| Seed 4 | 6.1; 14.7 | 7.2; 17.0 | 6.2; 13.6 |
| Downloads of 4 MiB that finished in those four | 42 | 34 | 52 |

Four of a path's six relays are pins, so the new path is often as slow as the old. Leaving then throws away what was in flight, and starts TCP's ramp again. Striping loses nothing.

## What went wrong

**The first form reset one page in a hundred, and 30 streams in a run with cubic.** The client began to stripe as it proposed the circuit, and its records on the old one could reach the host first.
Now each side waits to hear the other on the new circuit.

**A side that never heard of a close hung for good,** in 5 of 60 seeds of the session's model. The other side had gone back to plain acknowledgements, so its window never opened, and pings were still answered.
Stripe acknowledgements now go on for the circuit's life. That costs a cell where a record would have carried the acknowledgement.

**Repeats slowed a host whose own line was full.** We let a circuit repeat what was late on the other, going by delay. But behind one full link the new circuit has the shorter queue and the same rate,
so it repeated the old one's whole backlog. Now it must deliver twice as fast.

| Simulated: a host with 5 Mbit/s and 0.35 pages a second; p50; p95 | Seed 1 | Seed 2 |
|---|---|---|
| Neither | 5.9; 12.0 | 17.4; 30.3 |
| Leaving | 7.9; 16.5 | 21.8; 37.6 |
| Striping, with repeats by delay | 6.2; 14.2 | 20.3; 41.4 |
| **With repeats by rate** | 5.8; 11.7 | 16.7; 27.3 |

There the network still sends 13% more packets, and on the second seed small visits' p99 was 11.9 s against 8.6.
