# An overload that lasts

**The collapse and the relapse are gone. The worst slices, some resets and the tail afterwards still miss their goals.** [What stands in the way](#what-stands-in-the-way) is below.

On 64 real machines, 0.5.0's relays could carry about 475 visits a second. Offered 3,200 they served 150, and 150 s after the load had fallen to 420 they still refused 40%. 2,000 chats had 675 resets. [They have since run again](past-capacity-on-real-machines.md).
`stays-overloaded` is a third of that network, simulated. Its capacity is about 150 a second, and its calm 133 takes nearly 90% of the busiest machine. A run takes 13 minutes of one core.

Every figure here is one simulated run, and seeds differ more than most rules do.

## Causes

A model traced these on 0.5.0, with the counters of [a throwaway patch](lasting-overload-trial.patch).

1. **The price crept** to effort 9 though the lottery worked. A crowd's clients share a solver, so passes queued for 11 s. The middles fell calm, the lottery opened, and every visit began and hedged.
2. **The surge uses up clients' stems.** Afterwards each visit builds two. With publishing and the rollover's lookups, two machines of eight stay full. The median middle is calm, so guards barely ration.
3. **Resets follow the kill.** Hosts' dials waited up to 30 s for a turn, and then timed out at 8 s.
4. **False `busy`** comes while a host's guard is slow, and the visitor's does not ration.

## The result

Nobody tuned on seeds 41 to 45. They include [late resumes](late-resumes.md) and [who says busy](who-says-busy.md). The older releases were not run on them.

| `stays-overloaded` | Seed | Served a second, 70 to 310 s: mean; worst | From 340 s | Chats reset | Owed fetches failed | False `busy`; `timeout` |
|---|---|---|---|---|---|---|
| The goal | | worst 120 | 99.9% | 0 | 0 | 0; 0 |
| 0.5.0 | 21 | 86; 2 | 87.8% | 219 | 306 | 10; 170 |
| 0.5.0 | 22 | 91; 7 | 86.6% | 245 | 343 | 60; 117 |
| **Now,** just before ac9cb35f | 41 | 145; 104 | 100% | 1 | 1 | 0; 0 |
| | 42 | 161; 114 | 100% | 0 | 0 | 0; 0 |
| | 43 | 122; 77 | 99.49% | 23 | 0 | 0; 1, and **4 false `offline`** |
| | 44 | 140; 98 | 100% | 21 | 2 | 0; 0 |
| | 45 | 144; 95 | 100% | 6 | 0 | 0; 0 |
| 137e6435, whose lingering lottery kept its price and polls | 41 | 146; 103 | 99.98% | 2 | 0 | 0; 0 |
| | 42 | 158; 119 | 99.99% | 1 | 0 | 0; 0 |
| | 43 | 117; 76 | 99.11% | 15 | 0 | 0; 13 |
| | 44 | 142; 103 | 99.85% | 43 | 1 | 0; 0 |
| | 45 | 140; 100 | 99.98% | 11 | 0 | 0; 0 |

The false `offline` and the failed fetches were not traced. At 137e6435 that lottery also turned most false errors after the surge into `overloaded`, which was [a bug](bugs/relay/relapse-when-rationing-ends.md).
No seed met the goal of a p99 of 3 s from 370 s. We put that down to the ban on hedges.

| Others | Seeds | ce447a9e | Now |
|---|---|---|---|
| `surge-small`, served | 31 to 35 | 34.9%, with no false error | 34.7%, with 4 false `busy` on one |
| `collapse-small`, served | 811 to 813 | 86.9, 93.9, 84.8% | **86.4, 87.1, 76.7%**, with a false `busy` on two, and the last misses its goal. Not traced |
| `flood-8-links`, `flood-100-links`, `flood-400-links`: honest visits | 811 | 100, 94.4, 93.7% | 100, 99.8, 89.1% |
| `steady180-packets`† | 31 | All, with a p99 of 1.31 s | All, with 1.26 s |
| `cut-relay-cpu`†; `restart-relays-packets`† | 811 | 99.88; 90.0% | 99.94; 89.6%, and no promise broken |
| `surge2-relay-cpu`†, `surge5-packets`†, `cut-small`†, `restart-small`†, `restart-all-small`† | 811 | | No promise broken |

† Just before 1dee9123. The other `cut-` and `restart-` scenarios were not run. Floods [still break `replies`](bugs/relay/flood-unanswered-behind-guards.md).

## Each later change by itself

| Mean; worst; from 340 s | Seed 21 | Seed 22 |
|---|---|---|
| ce447a9e, with the first cures | 113; 75; 99.6% | 124; 92; 92.4% |
| Every visit asks first | 130; 86; 96.7% | |
| **Guards warn their clients** instead | 129; 86; 97.4% | 131; 86; 89.9% |
| That, [the pacer](fork-pacer.md), and **the least lottery lingers** | 123; 93; 100% | |
| The warning, an early pacer and a gentler controller | | 130; 92; 90.3%, with 479 false `busy` |
| **That, and the least lottery lingers** | | 130; 92; 97.6%, with 10 |

The pacer shows no gain here. The lingering lasted a fixed 4 minutes in those runs, so past their end. In the result it ends between 415 and 635 s, and **no run went on until all guards had ended it.**

## Asking first

Asking first costs every calm visit a round trip, about 5%. A guard's warning gains as much and costs a calm network nothing. Within 30 s, blind visits that lost fell from 117 a second to 17.
It costs about two seconds of the network's packets in all. Sent in proportion to the share that loses, it may have cost `collapse-small` a point or more, within the noise. So it now also waits for the lottery to last.

| Other idea | Why not |
|---|---|
| The guard drops a loser's first cell, and the stem is kept | Later hops' counters would be one behind. Winding them back would reuse a nonce before the guard's eyes |
| The guard holds that cell until a later draw wins | Nine in ten never win |
| The terms ride in the roster's feed | It is free, but up to 225 s old. Untried |
| A loser keeps its vanguard's trunk | It saves half a stem. A guard that passed the step on would let the vanguard link two visits |

## Other forms of the lottery

In the surge the relays are over 90% busy, and about half of the visits that win still fail. A visit then takes 3 to 5 s, so one that wins its second draw seldom ends by 7.9 s. The share also swings, with a period of 20 s.
None of [these](lasting-overload-controllers.patch) is in. All but the first also make late draws weaker.

| Form | Scenario | Mean; worst, against | |
|---|---|---|---|
| No draw after 3.5 s while most lose | Half size | 95; 46, against 89; 70 | Fewer winners fail, and the swing grows |
| A gentler cut for a queue, and no haste unless the middles are idle | Half size, six settings | 91 to 111; 66 to 92 | It looked like a cure, and was a wrong guess |
| The same | Full size | 130; 92, against 131; 86 | It holds the median calm while three machines of eight stay full, and every visit crosses one. Seed 21 was stopped, at about 50 a second |
| The mean queue, each answer capped at 400 ms, with a target of 50 ms | Seed 21 | 129; 82, against 123; 93 | |
| The same at 30 ms | Seeds 21; 22 | **142; 77** and **144; 92** | The best mean, with slices from 76 to 226. A fifth that lie would hold the share at its least |
| Any full answer cuts three to five times what a calm one adds | The first 80 s | Worst 44 to 102, against 66 | The share hits its floor, and the price rises to 8 |

## The first cures

The price rises only at the least share, and a missing stem is rebuilt at random. These are seed 21, with [these switches](lasting-overload-switches.patch). Whether the network relapses after the surge is partly chance, so a few points in that column mean nothing.

| | Mean; worst | From 340 s | Chats reset | Clients' CPU, s |
|---|---|---|---|---|
| 0.5.0 | 86; 2 | 87.8% | 219 | 8,435 |
| **A:** the new price, points first, and the mended waits | 103; 74 | 83.2% | 60 | |
| **B:** A, a taken stem always replaced, and a missing one rebuilt at one visit in four | 110; 80 | 85.8% | 48 | |
| B without points first, or the longer dial | 106; 70 | 87.7% | 43 | |
| **B without the replacing** | 115; 84 | 95.9% | 40 | |
| **C:** B, and the price rises only at the least *lasting* share | 113; 78 | 88.3% | 47 | 3,841 |
| C, and every visit asks first | 128; 98 | 98.1% | 34 | 3,014 |
| **D:** B, and the price rises as soon as the *stated* share is least | 113; 79 | 94.9% | 46 | 7,081 |
| D, and the fourth of five polls counts, up to 180 ms | 114; 80 | 97.9% | 52 | |
| D, and no second draw while under a fifth win | 117; 65 | 87.0% | 35 | |

The trial had found the same order on seed 5: 93; 5 as it was, 121; 84 with no creep, 126; 91 with the random rebuild, and 136; 88 with asking first. All its rules together gave 157; 118 and 158; 123 on seeds 7 and 8.

- **The price.** C is too slow against a flood: it fails `ThePriceRisesWhereTheLotteryDoesNotHelp`. D rises at each doubling of an honest load and never falls, as the clients' CPU shows. So the stated share must have been least for 8 s.
- **Always replacing a taken stem was a wrong guess.** It spends the network when that is fullest, and cost `surge-small` 1.5 to 2 points on each of three seeds. The random rebuild makes the debt harmless without it.
  What was kept is narrower than the row above: only a stem that went missing *while the guard rationed* waits for the draw. Else one late echo would leave a client on a jittery line without a stem for four visits.
- **Points first** shows no gain beyond the noise here. In the trial's `peak` it took resets from 22 to 12, together with a dial of 20 s. We kept it, with an end of 45 s. The longer dial is out: we could write no test of it, since links to a frozen relay end first.
- **No second draw** was meant to spare visits that win at 6 s and die at 7.9 s. The share swung more, and `surge-small` lost 1 to 3 points.
- **A full minority cannot be told from liars.** Two machines of eight are a quarter of the middles. A fifth that lie would be the fourth of five answers 26% of the time, and rationing ends only after 50 calm samples in a row. So by our count it would never end. It is not in, and was not run against liars.
- **A point that has said busy 17 times** is not tried again in that visit. Trying it after a rest breaks `BusyIsToldWithinEightSeconds`, whose bound on tries is meant. It stays so.

## Floods that ignore the lottery

The trial's `cheats` served 69% where 0.5.0 had served 83%. That is within what seeds do.

| Honest visits served, seeds 5 to 8 | | Mean |
|---|---|---|
| 0.5.0 | 79, 67, 75, 93% | 78% |
| B with 0.5.0's price | 71, 70, 74, 80% | 74% |
| B | 78, 68, 70, 73% | 72% |

But there is a real loss, which four seeds cannot size. C and D gave the very same reports on seeds 5 and 7 (with the gentler flood of the next section), so there the share never reached its least, and the price stayed at 6. The lottery takes from honest visits whatever the flood uses.
With the creep, some runs recover late, which we put down to the price. So **a flood that leaves a little room now pays effort 6, and not 10.** A guard cannot tell it from an honest surge without counting its users' requests.

We tried whether a higher price would be worth a rule that reaches it. At effort 9, `cheats` served 64% of honest visits on seed 5, against 67% at 6: that flood has eight cores, and the honest crowd shares four solvers.
In an honest surge, 9 failed 42 owed fetches and reset 90 chats, against 0 and 43. So a slow rise, or a probe that keeps a price which relieves the middles, would harm the surge and not stop that flood. Neither was built.
A price on each source's new trunks would spare hosts, but a flood can keep its trunks.

**A delay that visits do not cause** looks the same to a guard as a surge of over fifty times the capacity, since a relay's queue stops at its refusals. To reopen the lottery for the one would reopen it for the other. Nothing was built for it.

## What stands in the way

1. **The worst slices** are troughs of the swing, and the time after the kill. Then most winners have no stem, and hosts publish. A lower queue serves more, so the next step is a controller that holds about a quarter of the middles full, without swinging, and that a fifth of liars cannot hold down.
2. **Resets** are at hosts whose guard's own process is starved. It refuses little, so the pacer does not help, and the lottery follows only the middles.
3. **The tail after the surge** seems to be the price of the ban on hedges.
4. **A client that asks far too much of a full guard** can still lose its own streams, as a tester showed on real processes. Holding new visits while a resume is being refused is untried.
5. The rig's `flood` cases need 32 quiet cores, and were not run. `slow-guard` asks that every introduction is served or told busy, so it must fail for as long as guards hold any back.

## A second reading, and what was taken out

A model tester who wrote none of it read each change for ways to move, find or link anybody. The figures of the first cures were taken with both of the changes that then went. Each patch applies to the commit that added it.

| Change | Reading | Then |
|---|---|---|
| Publishing waits for points in use | A visitor's stream can delay another service's repairs by 45 s, even those that lack a quorum. Its gain was within the noise | Taken out: [the patch](lasting-overload-points-first.patch) |
| The flood tool counts `overloaded` | It looked only at the last try, so one that had left and got no answer no longer counted as silent. It needs a flag for "ever left", and a test | Taken out: [the patch](lasting-overload-flood-count.patch). It was later [done again](bugs/relay/flood-unanswered-behind-guards.md) |
| The price rises only at the least share | No leak. But a flood that steers the share to just above its floor pays a sixteenth of what it did, and honest draws then win 2%, not 10%. The reader would take it out, or restore a slow rise | Kept, since it is what ends the collapse. It is a known issue |
| A stem is rebuilt at one visit in four | The debt is shared by identities, and has no time limit | Kept, with a line in the threat model |
| Waits behind a guard end | Only the guard's own word sets it | Kept |
