# A flood's replies among slow relays

**The problem.** Every tenth of the target on real machines broke `answered_once`. Of 28,556 introductions, 1 to 14 were silent and the slowest took 12 to 19 s, with 2% of the relays stopped for 3.88 s of every 4, and a cut.
The host had room. In the later runs none that a point held was silent, and the longest from a point was 7.8 s, against a limit of 9.5.

We reproduced it in the simulation: 200 relays on 33 machines, one host, a flood from 4 clients, throttles and a cut. Each repeated try was traced.

| Kind | Cause | Mended in |
|---|---|---|
| Late, refused, lost | A stopped rendezvous or middle costs 4 s for each handshake, and 8 s if a link must be opened. The tool waited that out, tried again, and sometimes drew another. A client hedges within a second | The tool |
| Silent | The try had not reached its point: it was behind a stopped or cut vanguard, of which the tool never told its origin | The tool |
| A false `busy` | A point that woke from a stall took its own backlog for the host's spent credit. One stopped point told 1,205 of 11,999 so | The point |
| No bound at a point | For a second after a stall it gave up on nobody, so one that ran for less than that could keep a visitor for ever | The point |

## The tool

It now hedges an overdue try through the product's `Hedger`, on another point, and tells its origin. No checker changed.

| Option | Why not |
|---|---|
| Give a try up at a client's time limits | A silent host would pass for a lost circuit |
| Drop the slower try, as a client does | The same |
| Excuse tries that no point held | It was tried, and a reader found it weaker |
| **Follow every try to its end** | Chosen. Each that a point held still has 9.5 s. One that fails, is silent or takes over 10 s counts under `repeated`, which fails a calm run as before |

What is less strict: with faults about, a try that no point acknowledged for 12 s is no longer a violation if its hedge was answered. That is a lost circuit. It still makes `balanced` false.

| 200 a second, 4% throttled, 6% cut. Seeds 1 to 4 | Longest wait, s | Neither served nor busy | Told busy |
|---|---|---|---|
| Before | 11.9, 12.3, 17.9, 12.0 | 0, 0, 41, 0 | 0, 0, 1,205, 0 |
| Hedges alone | 3.9, 4.7, 13.5, 4.8 | 0, 0, 1, 0 | 0, 0, 663, 0 |
| Seed 3, with the point's fix of `busy`, and hedges that avoid the slow point | 8.6 | 0 | 0 |

At the target's rate, with 2% throttled and 3% cut, twelve seeds of 37,500 had none silent, lost or refused, and a longest wait of 2.7 to 9.6 s.

On real processes, with 100 relays on four cores, 84 a second, 4% throttled and a cut, the longest waits were 15.9 and 7.3 s before, and 2.7 and 5.9 s after. The first run broke the check.

## The limit

On one of those twelve a point was itself throttled, and four tries got its `busy` 11.9 s after its first reply. That breaks the check, though their hedges had been served.
We guessed that the point's pause after a stall was why, and removing that changed nothing. A reply that misses one short run of a stopped relay waits for the next. A client ends such an attempt by itself at 9 s.

A stopped point can also still forward old hellos in a burst, which the host takes for a crowd and answers with busy: 114 of 1,679 on one small seed of twelve.

The check `replies` still breaks when guards hold a flood back, as in `flood-*` and the rig's `slow-guard`. Those introductions reach no point, and a guard's refusal is neither a greeting nor busy. We left the check as it is.
