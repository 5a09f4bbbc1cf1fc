# A busy host's guards and points

All figures are simulated.

## One guard's line

In `hot-guard-line` every relay has 100 Mbit/s. On seed 1 the p99 was 2.3 s at 600 visits a second and 14.6 s at 900. With `--capacity 250Mbit/s` the host uses its three stored guards, and it is 1.05 s at both.

The number of guards could follow load, the guards' present weights, or their weights when first used. The first lets a visitor bring in a guard, and the second lets whoever can lower a measurement. We took the third.
So a host that has stated no `--capacity` stays within one guard's line: only a visitor's load could tell it to use more, and using all three always would show every host to three times the guards.

New pins first came from the relays that hold the faster half of the weight, however few. With 12 fast relays among 100, a visitor who watched vanguards for 28 days then named a stored guard at the first guess in 83% of trials, against 37% without. So the tier has at least 128 relays.

## A guard that drops to 20 kB/s

[An earlier cure](thin-lines.md#when-the-thin-line-is-the-guards) left any late guard, and so let a visitor walk a weak host through all three. It lacked a sign that the queue is not the host's own.

Twelve seeds each. A cell has the seeds on which every visit was served.

| | 200 clients, 6 visits a second | 10 clients, 2 a second |
|---|---|---|
| Before | 5 | 2 |
| Leave a late guard that carries under 100 cells a second | 7 | 11 |
| Also count an echo while it is owed, and hold down a guard that a standby has outrun | 12 | 12 |

We expected the host to be stuck behind the slow guard. Among many clients it was the opposite: it left within 2 s, came back at the first pong, and did that every second, losing its points each time.

Then we tried to move it by load. Each row adds to the one above.

| Rule | Visitors fill the guard's 8 Mbit/s | The host's 0.4 Mbit/s | Its 250th of a core |
|---|---|---|---|
| The floor, and a standby's prompt pong | Left for silence, 2 of 2 | Left in 2 of 2, once three times over | Not tried |
| The standby must carry a burst above the floor, and a guard behind a queue is not left for a short silence | 0 of 8 | 0 of 12 | 1 of 4 |
| The guard must still be late 0.5 s after the burst | 0 of 4 | 0 of 12 | 0 of 6 |

The first cell is an old fault: with a queue of 2 s, TCP stalls for longer than the wait for a pong. With the last rule, 36 of 36 runs behind a guard of 20 kB/s served every visit, with queues of 0.2, 1 and 5 s and seeds 11 to 22.

**Left open then,** and [mended since](bugs/guard/downloads-move-guard.md). With downloads on a host's line of 0.5 Mbit/s and a queue of 2 s, a guard was still left for silence in 2 runs of 6, and at 2 Mbit/s and 3 s in 1 of 5. That is the old rule for silence: without the new rules it happens in 6 of those 11, and with them in 3. But such a move now lasts for the hold-down, where it ended at the next pong. And a guard that freezes while it is loaded is now left only once its count has fallen under the floor, or its link ends.

## Slow points

In `hot-points` seats and points have 7 Mbit/s, which is 820 cells a second. An introduction costs its point 3.6 cells, so three points end near 600 a second with nothing else to do.
The host added a fourth only after 5 s at 300 a second for each, which such a point never reaches. Visitors then hedged and looked the descriptor up again, which is what swamped the seats.

| Seed 1; offered a second | 300 | 600 | 900 | 1,200 |
|---|---|---|---|---|
| Served before | 308 | 291 | 52 | 408 |
| Directory handshakes for a visit | 5.0 | 12.7 | 57.0 | 8.2 |
| Served with points added at once, by their relays' weights | 308 | 598 | 892 | **569** |
| Directory handshakes for a visit | 5.0 | 4.6 | 4.1 | 15.5 |

So nothing had to change at the seats. **Past what seven points carry, offering more still serves fewer.** By our reading, a full relay gives seven eighths of its rate to quiet circuits,
which are the replies to visitors, and the host's circuit counts as bulk. A copy with relays of 2.3 Mbit/s fell to 36 a second when offered 400. The cure is probably to send that circuit first, and to have
visitors back off once every point is late. Neither was tried. More points would not do, since an eighth makes the descriptor nine cells.
