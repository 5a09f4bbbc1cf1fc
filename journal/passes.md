# Admitting a visit at its guard

Nothing stopped work at the entrance, so a surge spent the network on visits that then failed: `surge5-packets` served 5 visits a second of a capacity of 180, and none afterwards.
The cure is [a lottery and a price](../docs/protocol/overload.md#admission), both set by polls of random middles. It is the second design. [The first](#the-first-design-a-bucket-of-passes) is below.

Figures are simulated, one run each. *Medium* is as in [restarts](restarts.md): its capacity is 76 with packets as the limit, and 93 with relays' CPU. Tuning used its seed 7, and seeds 1 and 2 of the small scenarios.

## Why there is no bucket

A bucket of passes that a guard's clients share is a channel between them. A site that makes its visitor start visits drains that guard's bucket, and whoever asks all guards sees which.
It also invites many links to drain it, needs a base rate that no declared weight gives, and needs hosts to be exempt, which anyone can claim.

So the guard counts nothing across links. It states a *share* and a *price*, which follow from other relays' queues.

| Considered, not built | Why not |
|---|---|
| A lottery that the guard holds | A new link is a new ticket, and costs 0.3 ms. So the client may as well hold it |
| A price alone, which rises until demand falls | An honest crowd then bids up to all that it will pay, seconds for each visit, and hosts must pay that too |
| A price that grows with a link's use | One host uses more than each of 100 cheats does |
| The visitor pays for the host's fork | A coin that passes from visitor to host shows the host to a guard that is also the visitor |
| Telling all linked clients when rationing begins | At the target's density that is 6 s of the network's packets, at the worst moment |

A guard cannot tell a busy host from a cheat, except by its past. Hence the free rate, which a trunk earns only while the network has room for it.

## Who waits for the answer

| Medium `surge5-packets` | Served a second | A calm visit |
|---|---|---|
| Always ask first | 107 | 50 ms slower |
| **The first step goes with the question, forks wait, and the guard stops a loser's step** | 99 | Its forks start a round trip later, and had one to spare |
| The same, but forks do not wait, nor does a full network refuse first hops sooner (an earlier controller) | 87 against 86 | |

Stopping a step closes a stem, and closes were 8% of all packets. That is the price of the 50 ms.
Where a client's own link is much slower than the rest, the spare round trip does not cover its answer. That was not measured.

## The controller

| Form | Packets | CPU | Notes |
|---|---|---|---|
| "Full" or not, by the middle's word; 10% off for each | 72 | 89 | Guards took 7 s to begin. The share swung between 0.04 and 0.8 |
| Late answers count as full | 97 | | They began in 1 s |
| A gentler integral, and a term for the last six answers | 86 | 99 | A slight overload after the surge cut the share to 0.2 |
| The median queue in ms, in place of one bit | 91 | 105 | |
| Half the gain, and a lower start | 99 | 109 | |
| Lateness counts only in the first 4 s | **22** | 90 | A wrong guess. In a congestion the full relays' answers are the ones that do not come, so the median of those that do is calm |
| **Lateness counts while some relay has lately told of a queue; polls start on an alarm** | 99 | 108 | A calm network sends no polls |

Three polls a second were a seventh of `collapse-small`'s packets. Polling once a second between an overload's start and its end took its late visits from 91% to 99.8% on seed 1.

A price that rose from 8 to 11 within 25 s made hosts `busy` in `surge-small` (306 visits, and 79% served after the surge). It now rises under a third as fast.

## On real processes

48 relays on 8 machines of 1,500 packets a second, with 1,200 clients, offered 20 visits a second and 170 for 30 s. All of it shared six cores with other work.
The first run served 18 a second in the surge and **did not recover**. Passes were solved at the lowest priority, so visits used their stems and then stalled, and pools went on building at a price.
Now a visit pays before it begins, at the usual priority, and a client builds no stock while there is a price.

| Form | Served a second in the surge's three slices | Served in the three after | Errors |
|---|---|---|---|
| As first run | 25, 16, 13 | 22, 18, 27% | Also `no_quorum` and `timeout` |
| Paying first | 25, 16, 25 | 45, 74, 90% | `overloaded` and `busy` |
| That, from effort 6 and not 8 | 24, 35, 35 | 49, 98, 100% | The same, and 2 others |

The first two were limited by the clients' CPU. The third filled the lines, at 11,000 of 12,000 packets a second. It came before the second review's mends. No run had relays' CPU as the limit.

## Cheats

The flood tool ignores the lottery and pays with every core that it has. There is no word "host" left to say. More links or more questions gain nothing, since a new trunk has nothing free.
24 relays of 2 Mbit/s, 10 honest visits a second, and 200 introductions a second from 100 clients, for a minute:

| | Honest visits served; the flood has 4 cores | 1 core |
|---|---|---|
| Before | 50% | |
| **Polls of middles alone,** in an early form | 63% | 57% |
| A guard that is itself full asks a price too. **Taken out again:** see below | 80% | 85%; 90% in an earlier form |

We had assumed that such a flood fills the middles. They were idle: it filled eight pinnable relays, each of which refused about 25,000 forks that were then sent again.
With that price nearly all that still failed was `busy`, and in the first 30 s. The goal of 99% is not met. A core buys 160 forks a second at effort 8 and 10 at 12, so a small network is cheap to outbid.

## What a review found

| Fault | Mend |
|---|---|
| One alarm, and 0.4 s of delay on a guard's own line, set its terms for 43 s | It needs the word of two middles that the guard drew, and now more. Only visible relays may alarm. A lottery gives hosts no lag |
| A visible relay took first hops, and asked no price | It takes none |
| Passes could be solved an hour ahead | A salt |
| Any hop could set work, on a thread that both colours shared | Only the first listed relay can, and each colour has a thread |
| Liars that answered first outvoted the rest: a fifth priced a guard 18 to 55% of the time | Answers count in the order of asking |
| A stranger's slow link made a middle full | Only the median of three listed relays' waits counts |

A second review showed that two of these mends were unsafe.

| Fault | Mend |
|---|---|
| A stranger could fill a guard through its role as a vanguard, where nobody pays, and so hold its own price at 12 with a duty of 40%. A host behind it then solves, which a visitor can time | That price is gone. [own-price.patch](own-price.patch) has it |
| Any two of about 14 middles confirmed a guard's lateness. With a tenth of them busy, 1 s of delay on its line worked in 48% of tries | Seven of the last twelve answers must tell of a queue |

Waiting for those words slows the onset: `surge-small` then served 64 a second where it had served 88, and only 95% from 20 s after the surge.
It met both goals again once each word brought two more polls, the least share was 0.1 and not 0.05, and growth quickened after 6 calm samples and not 9. Those three were not tried apart, and **only that scenario's seed 1 has been run since.**
Before either review, the full `surge5-packets` served 203 a second on seed 21, with no owed fetch failed, and met its goals for the time after.

A third reading found that those words were counted in the order of arrival. One lying middle could save up seven questions over minutes, and answer them together while it delayed the guard's line.
One word in 5 s also let lateness keep a price up for good. Words now count by their question's number, and lateness prolongs nothing without three of them. Both attacks are unit tests that failed before.
With that, `surge-small` serves 70, 52 and 47 a second on seeds 1 to 3, against its goal of 56, and every visit from 20 s after on all three. So the seed that was tuned on flatters it.

A fork whose trunk ended between its two cells also crashed the relay. Two scenarios found that.

## What admission and nine seats are worth on slow relays

`steady220-relay-cpu` missed its goal, and we took that for a regression caused by admission. It was not: the scenario is past capacity with or without it. Seed 101, one run each.

| Build | Served | Owed fetches that failed | False errors |
|---|---|---|---|
| c082362: seven seats, and the old load rules | 48% | 55 | 4 |
| Nine seats, admission | 74% | 0 | 30 |
| The same, after a warm-up of 230 s and not 130 | 84% | 0 | 0 |
| Seven seats, admission | **94%** | 0 | 0 |
| Nine seats, no admission | 13% | 54 | 7 |
| Seven seats, no admission | 31% | 76 | 8 |

So admission is worth about 60 points, and nine seats cost 10 to 20. With nine, hosts are still publishing when the traffic starts, and some services are `not_found` until they have.
Nine seats buy fetches after a loss of a tenth (0.8% of arcs without a quorum, against 2.6%), which visits do not need. That trade was settled on message counts alone, and should be weighed again on more seeds.

## The old rules, beside admission

| Off | `surge-small`, seed 2, served a second | `collapse-small`, seeds 2 and 3 | Verdict |
|---|---|---|---|
| None | 80 | 72, 69% | |
| A pause of all of a client's circuits | Off in every row | | Deleted: the lottery replaces it |
| A: refusing first hops early when neighbours refuse, and the host's exemption from that | 84 | | Deleted |
| B: a guard's telling of a queue after it refuses for lag | 84 | | Deleted |
| C: fewer echoes, and fewer pings, under lag | 83 | | The first is deleted. The second keeps load from moving a guard |
| D: pauses that grow with lag; an idle pool's long rest; a host's scarce stems; a visit's wait for a short pool | 69 | | The first three stay. The last is deleted, since a price now holds a visit back |
| A to D | 65 | 68, 70% | |
| Those, refusals for lag, and a pool's frugality | 72 | 66, 64% | Those two stay |

`restart-all-small` served 72 to 74% in every row that it was run for. The rules of D were not tried one by one.
A relay is left with one measure, its pressure. An origin still has lag, strain and a short pool, and still no single owner of retries, hedges and upkeep.

## The first design: a bucket of passes

Built, and not merged. [passes.patch](passes.patch) names its commit, and has `docs/protocol/passes.md` with its rules. It cured both surges, but helped to find a client's guard.

### What it gained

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

### Who waits for a pass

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

### What the review found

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

### The old rules, each switched off beside passes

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

## Nine scenarios before the probe budget

This is the detail behind [overload.md](results-0.4.1/overload.md), as it stood shortly before 0.4.0.

These are one run each of `scripts/simulate NAME --seed 101`, at 78fb0d31, before relays had a probe budget. None collapses for good, but **only the first meets all its goals.**

| Scenario | Served | Afterwards | Broken promises |
|---|---|---|---|
| `steady180-packets` | All, with a p99 of 1.2 s | | None |
| `surge5-packets` | 177 a second, of a capacity of 180 | All from 20 s after, with a p99 of up to 2.3 s | None |
| `steady220-relay-cpu` | 74% | | 30 false errors |
| `surge2-relay-cpu` | 178 a second | 99.4% from 30 s after | 33 false errors |
| `cut-packets` | 97.7%; 81% in the worst 10 s | 99.98% | 2 false errors |
| `cut-relay-cpu` | 61%; 65% before the cut | 76% | 97 false errors |
| `silent10-packets` | 99.8% | A p99 of up to 4.6 s for 80 s | None |
| `silent30-packets` | 91% | 99.6%, with a p99 of over 5 s for nearly 3 minutes | None |
| `restart-relays-packets` | 83% | 99.6% from 80 s into the run | 5 false errors, and 10 owed fetches failed |

Most false errors on slow relays are `not_found`, for services that are still waiting to publish. [The journal](passes.md) has what each rule is worth, and runs on real processes.
