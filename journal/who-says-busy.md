# Who says `busy`

Four classes inferred `busy` from delay: `Capacity`, `Desk`, `Reception` and a point's `IntroQueue`. Behind a guard that others had filled, all four called a host busy that had ten visits a second.
Now `Admission::Lane::lacks_room` decides for the host, and a point repeats that. `Capacity` still sets the limit on joins from delay, but names no cause.

| Simulated `stays-overloaded`, false errors | Seed 22: `busy`; `timeout` | Seed 23 |
|---|---|---|
| Before | 150; 15 | 22; 0, in an earlier build |
| A backed-up link counts as the host's line, and one flood meter for the host | 9; 47, and 54; 8 in a second build | 10; 0, and 5; 0 |
| It counts only if TCP shows a queue too. With the guards' pacer | 0; 0, and 0; 1 with shedding | 0; 0, with shedding |

Both seeds were used for tuning. On a fresh one, 124, the final build gave no false error of any kind. Behind a guard of 60 kB/s, all 96 seeds of `SlowGuard.AHostThatStaysWithItServesOrIsBusy` now serve or say `busy`, where about one in five did not.

## What the host may go by

| Sign | Taken? |
|---|---|
| Its guard rations, or says that forks wait | **No.** A guard's terms are public, and four sources can switch them on. A visitor who kept a service busy would see its word change with them, and so find the guard. That rules out a new verdict for it too |
| TCP shows a queue, and first hops are late | Yes. A guard that is short of CPU still acknowledges at once |
| Its link is backed up | Only with such a queue. This was our wrong guess: a guard that does not read backs it up too, and that caused nearly all the false `busy` of the second row |
| Its loop is late | Yes |
| It carries near the most that it ever has | Not built. After a large upload, a thin uplink would never seem full |
| Far more hellos come than before the delay | Yes, though the relays may be what is full: only `busy` lets honest visitors pay to get ahead of a flood |

**The flood meter** counts hellos by when they reached the point, since a stall delivers seconds of them at once. Its usual rate stands still during a delay, as waiting visitors sent eight times the hellos.
At first it was one for the host. A point could then claim a flood on one service for nothing, and see another's late join turn `busy`. So each service has its own.

**Behind a proxy** TCP ends at the proxy. A model tester found that such a host never knew its line to be full. It now takes late first hops for its own, as 0.5.0 did.

## What the visitor is told

The host says *late*, which 0.5.0 has too, so its release does not show. The point adds `HeldUp` to its *unheard* while it hears the host. That changes only the name of the visitor's error, to `overloaded`, and shows nothing that the delay did not.
Such a visit ends at 20 or 30 s, where the false `busy` came at 7.5 s. To end it at 7.9 s would fail the visits that a waking host or a thin line now serves late.

A point keeps one word of its own: 32 wait while the host answers promptly and has credit to spare. No stall looks like that, and 0.5.0's hosts rely on it.

## What is left

- A guard whose *line* others fill shows in TCP as the host's own line does. So does any late guard for a host behind a proxy. Both can still give a false `busy`.
- A flood that fills only the pins' CPU is `overloaded`, with no price to pay, while it is under twice the usual load, or under ten times that and 100 hellos a second.
- In `flood-100-links` guards turn most of the flood away, and the host sees only about twice its usual load. Some 190 hellos that were told `busy` are now unheard, and most of their repeats get no answer. The honest visits served rose from 93 to 99%.
- Points of 0.5.0 still guess, and give no `HeldUp`.

## Errors that stay as they are

| Expected failure | Why |
|---|---|
| Both of `PausedHost` | [Each asks the opposite of the other](bugs/client/short-absence-fails-visits.md) on the same evidence |
| `Visit.InAnOverloadASilentHostsErrorCanComeLate` | At 8 s a silent host looks like one whose join is in a queue, as they were in the trace. To end both wastes visits that have cost nearly all that they will |
| `Lookup.AServiceThatAnOverloadKeepsFromPublishingCanBeNotFound` | No seat has heard of the service, so nobody could say more |
| `Resume.AQueueCanPassForABrokenPath` | The first silence is all that shows a frozen relay. Only later ones now back off |

We made no new attempt at these, and did not split the verdict into a time and a ranking.
