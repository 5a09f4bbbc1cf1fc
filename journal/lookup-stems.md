# One stem for a lookup, or one for each directory

## The problem

A lookup asks three directories, and goes on with the first answer. With one stem, its last relay runs
an errand to each, and learns roughly where on the ring the descriptor is. With a stem for each, no relay
sees more than one directory, and three whole paths race, which should help on uneven links. We expected
the second to be quicker, and the question to be whether that was worth six more handshakes.

## The comparison

Commit 9ec587b has a stem for each, with five ready in place of three, and the next commit takes it out.
Both ran `bench/everyday/measure mixed` at the same time, with seeds 1 to 3 and a load average near 180.

| | One stem | One for each |
|---|---|---|
| Visits in bursts, p50 (s) | 1.24, 1.20, 0.94 | 1.30, 1.17, 0.88 |
| p99 | 1.81, 2.02, 1.34 | 1.98, 1.79, 1.39 |
| Among downloads, p50 | 1.30, 1.27, 1.01 | 1.32, 1.28, 0.97 |
| p99 | 2.10, 2.15, 1.58 | 1.97, 2.05, 1.70 |
| CPU of all nodes a visit, idle work included (ms) | 26.1, 25.4, 25.6 | 29.7, 30.0, 27.6 |
| Hedges of all clients | 27, 36, 46 | 50, 397, 150 |

No visit failed. Five of 20 large downloads timed out in one run with a stem for each. That code does
not touch them, so it was probably an unlucky draw of slow pinned relays.

## Why one stem

The guess was wrong: the difference in time is within the noise. The three stems share the guard, and
mostly the vanguard, so only one link of the four differs, and a burst empties the pool twice as fast. The
CPU is 8 to 18% more, and most real lookups are for addresses that nobody runs, where it is all of the cost.

What one stem gives away stays in the threat model. It is worth little: the relay does not know who asks,
and each of the directories learns the exact key anyway.
