# A damped lottery

**It is built, and is not in: [the patch](damped-lottery.patch).** It makes the swing much smaller. But it serves only about 3% more where CPU is short, and 3% less where packets are, and the worst slices of `stays-overloaded` still miss 120 a second.
It also fails `test_a_fetch_outlasts_the_redials_at_1000_packets_a_second`, for [a fault of the fetch](#a-fetch-after-a-restart) that we could not mend. All figures are simulated, one run each, and "now" means with the patch.

[On real machines](past-capacity-on-real-machines.md) the lottery swung with a period of 20 s. The simulation does the same, and its traces show why.

1. **The gain was too high for the delay.** A middle's word follows the admitted load by about 4.5 s: a visit's work is spread over seconds, and the word is a rank among six pings. The median of five answers added 2 s. Against that, a calm share grew by 9% a second, and 100 ms halved it.
2. **Later draws multiplied the gain.** A later draw was the best of one at a share of 0.15, and of seven at 0.3. So twice the share let in over three times the visits.
3. **Half of the winners had waited over 3 s,** and most of those ran out of time with their circuits built.

## The design

`LotteryShare` is a proportional and integral controller of the share's logarithm. Its input is the mean *fullness* of the newest answers, which is smooth where a median jumps, and bounded, so that a fifth of liars stay below its aim of 0.4.
The integral is slow near the aim, and quick only while nearly all middles are full or idle. Once all are admitted, it again takes the median to cut the share.
A later draw counts as 16 times the share's cube. Guards no longer poll quickly as an overload ends, and warn after 7 s and not 10, since the same load now has a higher share.

## Results

| `stays-overloaded`, 70 to 310 s | Seed | Served a second: mean; worst | Mean step between slices | Chats reset | Owed fetches failed | Served from 340 s |
|---|---|---|---|---|---|---|
| 978b29b6 | 41 | 145; 110 | 34 | 3 | 0 | 100% |
| | 43 | 124; 77 | 19 | 17 | 0 | 99.71% |
| | 44 | 147; 86 | 38 | 27 | 2 | 100% |
| Now | 41 | 151; 115 | 21 | 0 | 0 | 100% |
| | 43 | 122; 80 | 22 | 9 | 0 | 100% |
| | 44 | 153; 103 | 24 | 13 | **7** | 100% |

The new runs ended at 400 s and not 520, and also had c25f933e's cheaper publishing. **These seeds are not fresh:** an earlier form ran on them, and showed the fault below.
The failed fetches all ran while 3% of the relays were frozen, behind a congested path. They were not traced further.

| Served on fresh seeds 4 to 6, beside the round's other work | e876bb07 | Now |
|---|---|---|
| `stays-overloaded-small` | 2,098; 2,711; 2,597 | 2,317; 2,838; 2,613 |
| `surge-small` | 6,748; 6,897; 6,845 | **6,751; 6,780; 6,370,** and 1,065 `overloaded` came late, against 472 |

| With the earlier form | Seeds | 978b29b6 | Then |
|---|---|---|---|
| `stays-overloaded-small`, served | 1 to 3 | 2,375; 2,629; 2,756 | 3,052; 2,952; 3,019, with worst slices as before |
| `surge-small` | 1 to 3 | 7,205; 7,179; 6,996 | **6,984; 7,022; 6,724** |
| `collapse-small` | 811 to 813 | 83, 84, 70% | 82, 89, 82% |
| A restart of every node in a full network | 1 to 3 | 51, 33, 34% | 48, 39, 33%, and **more owed fetches fail:** 4, 13, 5 against 1, 7, 0 |
| `flood-8-links`, `-100-links`, `-400-links` | 811 | | The same visits are served |

## What was tried

Tuning used seed 1 of a network of 0.6 times the size, whose load doubles three times in 90 s. [The patch](damped-lottery-trials.patch) has the switches and traces.

| Form | Mean; worst; mean step, from 30 to 150 s |
|---|---|
| As it was | 74; 59; 15 |
| Only the new later draws | 80; **48; 44** |
| Only the controller, with a proportional gain of 1 | 80; 62; 9 |
| Both | 82; 60; 19 |
| A gain of 0.7, and a slower integral | 74; 54; 13 |
| A gain of 1.8, and a shorter memory | 86; 65; 15 |
| A gain of 2.6, and next to no memory | 84; 72; 9. At 2.4 the unit test's slower loop swings |
| The proportional part from lateness alone, which leads the word by 2 to 4 s | 83; 73; 13 |
| Still fewer later draws | 81; 60; 16 |
| **A gain of 2, and haste by a mean over 3 s** | **88; 73; 8.** Its slice at 20 s, as the overload begins, served 41 against 91 |

- **Haste by single answers was a fault,** which only the full size showed. Its machines are unequal, so idle answers added up to a steady growth, and the fullness stood near 0.6. Seeds 41, 43 and 44 served 142, 121 and 140. An aim of 0.3 gave 127 and 146 on the last two.
- **[A further cut while the median is over 250 ms](damped-lottery-long-queues.patch) is the next thing to try.** It served more on all six fresh small runs: 2,624, 2,997 and 2,721, and 6,997, 6,892 and 6,735. But the unit test's loop swung just past its bound, and it has not run at full size.
- **A lower aim was not taken.** By our estimate from their waits, the real machines were near 0.4 at the load that they served in full.
- **An aim that rises with the guard's share** would allow both, but by our count it drives the guards' shares apart. It was not built.

## A fetch after a restart

That test passes by chance: e876bb07 fails an owed fetch on two of seeds 1 to 5. While relays dial each other again, most stems fail. A lookup may try six, and a fetch then waits 5 to 7 s of its 25 for the last ones.
The patch lets a fetch that has no stem go on hedging. On seeds 1 to 13, 4 fetches failed where 9 had, and 2.5% fewer visits were served, both within what seeds differ by. The test passed with it, and failed again once other work had shifted the timing.
To hedge at least every 3 s as well was worse: 3 failed on seeds 1 to 5, against none.

## Starved machines

On seeds 1 and 2 of `starved-machines` no guard ever rationed or was contended, so the lottery refused and delayed nobody, and kept no hedge off. Its few `overloaded` are visits that their own guard held back, which end at 7.9 s as promised.

## What stands in the way

- **Hosts behind a full guard.** On seed 43 a host's joins take seconds while half of the middles are calm. A guard may not ration for its own load, since that would tell of its users.
- **The first 10 s.** Visits begin blind until their guards ration and warn them, and those of the first seconds fill the network for ten.
- **A guard on the fullest machine can still raise its price,** since lateness counts, and keeps it until rationing ends. One did on each of seeds 43 and 44, against four before.
- **The least lottery lingers as before.** No run tried the new controller without it.
- **A delay at most middles that visits do not cause** still turns most away.
