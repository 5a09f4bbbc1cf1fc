# An overload that lasts

**The collapse is gone. The slow recovery, the resets and false `busy` are not.** [What to do next](#what-to-do-next) is at the end.

On 64 real machines, 0.5.0's relays could carry about 475 visits a second. Offered 3,200 they served 150, and 150 s after the load had fallen to 420 they still refused 40%. 2,000 chats had 675 resets.
`stays-overloaded` is a third of that network, simulated. Its capacity is about 150 a second, and its calm 133 takes nearly 90% of the busiest machine. A run takes 13 minutes of one core.

Every figure here is one simulated run. **Nothing has run on real processes past capacity, or had a privacy review.**

## Causes

A model traced these on 0.5.0, with the counters of [a throwaway patch](lasting-overload-trial.patch).

1. **The price crept** to effort 9 though the lottery worked. A crowd's clients share a solver, so passes queued for 11 s. The middles fell calm, the lottery opened, and every visit began and hedged.
2. **The surge uses up clients' stems.** Afterwards each visit builds two. With publishing and the rollover's lookups, two machines of eight stay full. The median middle is calm, so guards barely ration.
3. **Resets follow the kill.** Hosts' dials waited up to 30 s for a turn, and then timed out at 8 s.
4. **False `busy`** comes while a host's guard is slow, and the visitor's does not ration.

## The result

| `stays-overloaded` | Seed | Served a second, 70 to 310 s: mean; worst | From 340 s | Chats reset | Owed fetches failed | False `busy` | False `timeout` |
|---|---|---|---|---|---|---|---|
| The goal | | worst 120 | 99.9% | 0 | 0 | 0 | 0 |
| 0.5.0 | 21 | 86; 2 | 87.8% | 219 | 306 | 10 | 170 |
| 0.5.0 | 22 | 91; 7 | 86.6% | 245 | 343 | 60 | 117 |
| **Now** | 22 | 131; 90 | 91.8% | 35 | 0 | 154 | 20 |
| **Now** | 23 | 159; 121 | 100% | 1 | 0 | 22 | 0 |

Tuning used seed 21 only. Seeds differ more than most rules do, and 0.5.0 was not run on 23, which may just be an easy one. **False `busy` has risen.**
The last two runs also had the two rules of [another patch](lasting-overload-unproven.patch), which were then taken out. That build was not run again at this size.

| Others | 0.5.0 | Now |
|---|---|---|
| `surge-small`, seeds 31 to 33, served | 34.1, 35.2, 35.3% | 33.8, 37.0, 34.4% |
| `steady180-packets`, seeds 31 and 32 | All, with a p99 of 1.26 and 1.27 s | All, with 1.16 to 1.44 s, in four runs of earlier forms |
| `flood-8-links`, `flood-100-links`, seed 811: honest visits | 100, 94.0% | 100, 94.7%, in an earlier form |

## Each option

These are seed 21, with [these switches](lasting-overload-switches.patch). Whether the network relapses after the surge is partly chance, so a few points in that column mean nothing.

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

## Asking first

It is the largest gain left, and costs every calm visit a round trip, about 5%. We found no way to spare that.

| Idea | Why not |
|---|---|
| The guard drops a loser's first cell, and the stem is kept | Later hops' counters would be one behind. Winding them back would reuse a nonce before the guard's eyes |
| The guard holds that cell until a later draw wins | Nine in ten never win |
| The guard tells its clients when rationing begins | 0.5.0's clients end a trunk on an echo that they did not ask for, so it needs an extension. Unpaced, it is 6 s of the target's packets |
| The terms ride in the roster's feed | It is free, but up to 225 s old. Untried |
| A loser keeps its vanguard's trunk | It saves half a stem. A guard that passed the step on would let the vanguard link two visits |

## Floods that ignore the lottery

The trial's `cheats` served 69% where 0.5.0 had served 83%. That is within what seeds do.

| Honest visits served, seeds 5 to 8 | | Mean |
|---|---|---|
| 0.5.0 | 79, 67, 75, 93% | 78% |
| B with 0.5.0's price | 71, 70, 74, 80% | 74% |
| B | 78, 68, 70, 73% | 72% |

But there is a real loss, which four seeds cannot size. C and D gave the very same reports on seeds 5 and 7 (with the gentler flood of the next section), so there the share never reached its least, and the price stayed at 6. The lottery takes from honest visits whatever the flood uses.
With the creep, some runs recover late, which we put down to the price. So **a flood that leaves a little room now pays effort 6, and not 10.** A guard cannot tell it from an honest surge without counting its users' requests.

## Silent introductions

In `flood-8-links` and `flood-100-links`, 2,179 and 7,013 of 8,000 were silent. Now 40 and 53 are. **That is the tool's accounting, and no gain in the product:** a real visit was already told `overloaded` at 7.9 s, and the tool had no verdict.
It now asks the product's. With the guard's refusals left out of that verdict, 29 were silent in the first.

At first the tool also dropped such a try. That made a gentler flood, and two expected failures passed. Its tries now go on as before.
Both scenarios still break `replies`: `overloaded` is neither served nor busy, and tries that leave their guard late are answered late. The tool still allows 12 s from a point's first reply, and still hedges.

A circuit has no general deadline. A guard may hold a new trunk for 12 s, and a resume or a fetch that gave up at 9 s would only lose its place.

## What to do next

1. **Trace the resets.** They begin with the kill, and no rule here ends them. Use the trial patch's `TRACE` on its `peak`. One suspect is untested: a host that changes guards has no free forks on its new trunk, and its joins and dials wait in one line for passes. Resumes that wait behind a strained guard gained in the trial, and were not built.
2. **Let a host say that the network is full.** It knows when its guard rations, but the wire has only busy. That needs an extension, and is the cure for false `busy`. The trial's guess from the client's own strain was not taken.
3. **Decide on asking first,** or carry the terms in the feed. `lets_visit_begin` is the one place to change.
4. Give a guard's refusal one owner, and one rate. `Circuit`, `StemPool`, `Strain`, `LinePace` and now `Trunk` each hold a part.
5. Run five fresh seeds, the `cut-` and `restart-` scenarios at full size, the rig's floods, and then real machines.

## A second reading, and what was taken out

A model tester who wrote none of it read each change for ways to move, find or link anybody. The figures above were taken with both of the changes that then went. Each patch applies to the commit that added it.

| Change | Reading | Then |
|---|---|---|
| Publishing waits for points in use | A visitor's stream can delay another service's repairs by 45 s, even those that lack a quorum. Its gain was within the noise | Taken out: [the patch](lasting-overload-points-first.patch) |
| The flood tool counts `overloaded` | It looked only at the last try, so one that had left and got no answer no longer counted as silent. It needs a flag for "ever left", and a test | Taken out: [the patch](lasting-overload-flood-count.patch). So a flood's refused introductions still count as silent or lost |
| The price rises only at the least share | No leak. But a flood that steers the share to just above its floor pays a sixteenth of what it did, and honest draws then win 2%, not 10%. The reader would take it out, or restore a slow rise | Kept, since it is what ends the collapse. It is a known issue, and the slow rise is the next thing to try |
| A stem is rebuilt at one visit in four | The debt is shared by identities, and has no time limit | Kept, with a line in the threat model |
| Waits behind a guard end | Only the guard's own word sets it | Kept |
