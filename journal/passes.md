# Admitting a visit at its guard

**Built, and not merged.** It cures both surges, but a review found that it helped to find a client's guard. [passes.patch](passes.patch) names its commit, and has
`docs/protocol/passes.md` with the rules. Figures are simulated, one run each, unless they say otherwise. [Restarts](restarts.md) says what *medium* is.

## The problem, and what the rule gained

Nothing stops work at the entrance, so a surge spends the network on visits that then fail. These are from before the mends below. Tuning used seed 7.

| | Without | With |
|---|---|---|
| `surge5-packets`: served a second, of a capacity of 180 | 5, and none afterwards (seed 7) | 196; 210 (seeds 21; 22), with a p99 under 2 s from 20 s after |
| `surge2-relay-cpu`, of 220 | 39, and normal after 50 s | 240 (seed 22), and normal after 10 s |
| Owed fetches that failed in those | 360; 62 | 32, 13; 4 |
| Real processes: 48 relays on 8 machines of 2,000 packets a second, offered 250 visits a second for 30 s | 28 | 61 |
| Honest visits, in a flood from 100 clients that fills relays of 2 Mbit/s | 82, 80, 88% | 100% on all three seeds |
| Medium `steady180-packets`: p50; packets for a visit | 0.972 s; 344 | 0.974 s; 345. With a fifth of the relays lying, all served and a p99 of 1.9 s |
| `collapse-small`, seeds 1 to 3 | 76, 79, 73% | 77, **65**, 77% |
| `cut-1000-relays`, seed 3 | Not run | **18%**: it still collapses |
| A surge at 80 relays that have 160 packets a second each | 0 a second, and 37% served 30 s after | **10 a second**, and normal 20 s after |

## Who waits for a pass

Medium `surge5-packets`, seed 7. Capacity is about 76, and with no rule it serves 24.

| Design | Served a second |
|---|---|
| Always ask first, which adds 50 ms to every visit | 87; 108 with quicker polls |
| A pass given ahead, which the guard withdraws from eight clients for each refusal. Lookups go through | 12 |
| The pass rides with the visit's forks. Lookups go through | 17 |
| It rides with the lookup, which the guard drops if it has none | 52 |
| That, and overdue polls count as "full" during a surge | 79 to 88 |
| That, slower growth, and two clients told for each refusal | 97; 87 to 90 as finally written |

We expected the cost of a refusal to decide this. The time to react did. Guards needed 8 s to begin rationing, since a relay's lag takes four pings to show and the answers then wait
in the same queues. By then links were timing out. Counting overdue polls made it 2 s. Asking first needs no such help, since the queue itself delays the asking. It is also
simpler, and failed 0 or 1 owed fetches where the riding forms failed 1 to 11. **If 50 ms can be spared, it is the better design.**

These failed: three quick pings after one late one (28 against 53); telling 24 clients for each refusal (46); ending an unconfirmed ration as soon as no poll is overdue (71 against 89);
refusing passes for the guard's own lag (66 against 76); letting rationed clients hedge (68 against 76).

## What the review found

| Fault | Mend in the patch |
|---|---|
| To save packets, a guard polled when a client's fork came, and twenty times as often in a surge. A middle sees who polls, so a site that makes its visitor start visits could find that visitor's guard | Polls go by the guard's own clock, and by the answers |
| One slow reader, or one burst a second, made a middle say "full". Done to half of them, that would ration an idle network, hosts included | Only a queue that stands, and holds up two relays, counts |
| The rate started from a 30 s mean, which lags a rising load. A network with five slow relays served 93 to 99% where it had served all | It starts from the last 5 s, if that is more |

The mends cost throughput. On seed 7, medium `surge5-packets` then serves **71 a second, under its capacity of 76**, and medium `surge2-relay-cpu` 105 of 93.
Polling twice as often gave 61. The network with slow relays serves all on three seeds, and 98.6% on a fourth. Every guard now polls once a second even when idle.
The mended form has not been reviewed, nor run at full size or on real processes.

Still open:

- Saying "I am a host" is free. Such links are limited only while over half of the middles are full, and honest clients give way first. A guard cannot tell a busy host
  from a cheat, and an allowance that is earned in calm can be had again with a new link. Only a price in work for each fork seems sound.
- A visit that was refused after it began is told at 8.5 s. A fetch needs a pass like any visit, so owed ones fail. Hosts that are refused circuits say `busy`.
- The base rate is learned, and not taken from the weight, so a stranger can raise it.

## The old rules, each switched off beside passes

| Off | Medium surge, against 97 | `collapse-small`, seeds 1 and 3, against 76.7 and 77.4% | Verdict |
|---|---|---|---|
| Refusing first hops from 20 ms of lag in a full network | 87, and slower to recover | | Keep |
| That, and all other refusals for lag | 27 against 65, in an earlier form | | Keep |
| A pool's frugality under lag | 82 | | Keep |
| The pause of all of a client's circuits | 80 against 76, in an earlier form | | The pass replaces it |
| Pauses that grow by 16 times the lag | 95 | 75.8, 76.4% | Within noise |
| An idle pool's long rest | 97 | 77.3, 77.4% | Within noise |
| Fewer echoes under lag | | 77.1, 76.5% | Within noise |
| Those three, and a guard's telling of a queue | | 73.5, 58.8, 72.1% against 74.3, 67.9, 76.8%, on seeds 1 to 3 | Worse on each |
| A visit waits for a short pool; a host's scarce stems | 97; 97 | | These runs hardly reach them |

Rules that are each within noise were not so together, so none was deleted.
