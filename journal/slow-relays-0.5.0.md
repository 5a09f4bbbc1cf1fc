# Slow and silent relays: each goal against 0.5.0

[Pins' health](pin-health.md), [late signals](late-signals.md) and [late marks](late-marks.md) have the designs and what was tried. This page has where they ended.
Figures are simulated unless they say otherwise. "Before" is 35b04fb5, and "after" has the changes below. Seeds 11 to 20 were not tuned on.

| Ten seeds | Goal | Before | After | Seeds that meet it |
|---|---|---|---|---|
| `slow-machine`: failed | Under 0.1% | 0 to 0.098%, and **3.4%** | 0 to 0.066%, and **3.5%** | 9 |
| p99 from 20 s after the fault, s | 2 | 1.28 to 1.88, and **∞** | The same | 9 |
| `slow-relays`: failed | Under 0.1% | 0 | 0 to 0.012% | 10 |
| p99, likewise | 2 | 1.63 to 1.88 | 1.57 to 1.84 | 10 |
| `lossy-relays`: failed | 0 | 0 to 0.012% | 0 | 10 |
| p99, likewise | 1.5 | 1.55 to 1.94 | **1.57 to 1.79** | **0** |
| `silent3-light`: failed | Under 0.1% | 0 | 0 | 10 |
| The worst slice; the next; later ones | 3; 2; 2 | At most 2.72; 1.63; 1.58 | 2.47; 1.63; 1.58 | 10 |
| `silent10-light`: failed | Under 0.1% | 0 to 0.053%, and **0.44%** | 0 to 0.054%, and **0.46%** | 9 |
| The worst slice | 5 | 3.6 to 7.4, and ∞ | **3.0 to 6.6, and ∞** | **6** |
| The next | 2.5 | 2.2 to 4.4, and ∞ | **2.0 to 4.4, and ∞** | **4** |
| Later ones | 2 | 2.0 to 3.7 | **2.2 to 4.4** | **0** |

Over the whole run, with the fault's first 20 s, the p99 after is up to 2.35 s in `slow-machine`'s nine, 2.08 in `slow-relays` and 1.94 in `lossy-relays`.

| Seeds 11 to 14 | Before | After |
|---|---|---|
| `calm`, packets a visit | 278, 301, 268, 291 | 279, 300, 269, 291 |
| `surge-small`, served | 6,397, 7,073, 6,895, 6,637 | **5,872,** 7,137, 6,894, 7,027 |
| `collapse-small`, served | 1,817, 1,768, 1,709, 1,812 | 1,751, 1,767, 1,728, 1,748 |
| `cut-small`, p99, s | 1.73, 1.98, 1.98, 1.98 | 1.86, 1.98, 1.93, 1.98 |

The sums are 0.3% and 1.6% lower, which four seeds cannot tell from chance. 0.4.1 was not run again, nor were the large scenarios.

**Privacy.** The 13 loads of `own_load_test.cpp` moved no pin and caused no dial, and the four of `late_marks_test.cpp` got no pin marked, on 20 seeds each, before and after.

**On real processes,** one run each, on eight cores of a busy machine:

| | Served | p99, s | |
|---|---|---|---|
| `churn` | All of 30,214 | 1.60 | No slice stood out, so it met its goal for a frozen relay. But only one relay froze, and that slice, which is excused, had 3.3 s. `not_found` took 0.36 s, for a goal of 0.25 |
| `throttled` | All of 3,613 | 1.66 | 2.46 in the first slice, and 1.34 to 1.41 from 20 s |

Thin lines on the rig and the yardstick's `freeze` were not run.

## The misses, and their limits

- **`slow-machine`, seed 16.** One host's first two guards of a colour are both late, so its trial of the second fails. Only silence may reach the third, or whoever can delay two relays could walk a host onto it. The simulation has no families; on a real network two relays of one subnet are never drawn for one list. Two full lines elsewhere do the same, and `AHost.CanFailVisitsWhileItsFirstTwoGuardsAreBothLate` has that.
- **`silent10-light`, seed 16.** Three of one host's guards fell silent, and its visits failed for 20 s. Ten more were of clients that met a cut guard. With a tenth cut, 1 colour in 1,000 loses all three, and the scenario's hosts have 80. A node prefers that outage to a fourth guard.
- **`silent10-light`'s tail.** Most slow visits have a cut guard at the client. By calculation 1% of clients have lost their first two, which is exactly the p99. Such a visit waits 0.7 s for the first, 2 s for a dial of the second, and then needs 1.1. To dial the third sooner shows it the address after one lost packet. A standby after 0.42 s [left 719 guards in a surge](pin-health.md#the-earlier-trials).
- **`lossy-relays`.** Slow visits met the loss at a guard or vanguard. Most echoes see no loss, so an origin finds out only by a slow visit, and a visit that loses a packet twice passes 1.5 s. The relay's own word reached 1.4 s, and let a flood move a host.

## A client's cost at each entry

A client hears entries every 45 s, but each one that changes a relay [settles](../docs/protocol/circuit.md#the-settled-roster) at its own moment. At each of those it reviewed its pins and all its circuits.
The table has samples at 199 Hz of one simulation, with 600 relays, 3,333 clients and a relay replaced every 2 s. Each is one run on a busy machine.

| As an entry settles, an origin | Samples there | In all its reviews |
|---|---|---|
| Reviews everything | 1,438 | 1,723 |
| Looks its own relays up in the old and the new roster | 557 | 901 |
| **Asks `SettledRoster`, which has compared the two once** | 314 | 657 |

What is left there is the timer, and reading the client's own pins from cold memory. The full review still runs when entries arrive, so nothing can be missed for longer than that.
No real crowd was measured, so it is still a guess that this was all of the whole target's extra half.

## Who decides

| Decision | Owner | Left elsewhere |
|---|---|---|
| Is a pin prompt, late or silent? | `PinHealth` | `GuardWatch` and `VanguardWatch` time the probes. `Origin::own_path` and `Trunk::time_queue` read an owed echo themselves, and move no pin |
| May that be our own load? | `PinLoad::may_explain` | |
| Must this circuit go? | `PinChoice::evicts` | Bans |
| A hedge | `Hedger`, which now also times a ride, and a session's second circuits | `StemPool` and `Search` ask it, but keep their own moments. `Search` widens unasked after 6 s, and a ride ends unasked. `VisitCircuits` asks at a hop's signal |
| A call's error | `verdict` | `check` and `fetch` are no calls, and name their own time-outs |

A `Hedger::Step` for each stem would add six callbacks to every stem in stock, and still need the stem's two other limits. `Search` has no timer, and works out its moments from its votes. So neither was moved.
The moves into `Hedger` left six scenarios' reports the same, byte for byte.

**Loops do not share their load.** Each has its own links, and so its own room and usual load. A sum across threads would decide whether a visitor can move a host, and the simulation has no threads to test it. `PinLoad` takes the unseen load to explain any lateness.

## Links of 250 ms

An [earlier build](pin-health.md#what-is-left) failed visits in 3 idle runs of 40. That scenario was not kept. Five like it, with 1 to 1,600 clients, failed no visit in 75 runs, and nor did 35b04fb5 in 12. So it is no longer listed, though we do not know what cured it.
