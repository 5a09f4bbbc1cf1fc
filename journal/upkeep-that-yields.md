# Upkeep that yields

**The problem.** `cut-relay-cpu` served 67 to 84%. Counts by cause showed that publishing and audits were 45% of all handshakes, and went on at full rate while guards turned visits away. Hosts did consult load, in five places, but all went by their own guard's lateness.
There the queue is at the middles, which a host never looked at.

## The trials

[The patch](load_trials.patch) is to 2cc9557f, and also has the trials for [restarts](stored-points.md) and floods. Its switches are environment variables that begin with `T_`.
These used `KEEP REST PUB_SPREAD NO_NEXT_AUDIT Y_AUDIT Y_REPAIR Y_POINT Y_CATCHUP=30 ROOM_MS=100 TURN=7`, where a bare name is 1.

On a medium network a cut served 81% as it was, 92% with yielding upkeep, 87% with a wider window for publishing, and 96% with all. At full size it served 95 and 98%, against 72%.
Postponing publication only moved the trouble: 69% were served when it fell due. The trial took a middle's usual time to be 150 ms, and dropped the audits that found no room.

## The gate

`UpkeepGate` is a token bucket whose rate falls to a quarter for each second with a queue, and grows by 15% for each without, or by 60% above its first rate. A gate that is only open or shut would let every host's backlog out at one moment.
It replaced a point's eight put-offs, a fixed allowance of 25 circuits a second, the turnstiles' lower floor for unhurried jobs, and a point's wait for a spare stem.
A courier's wait for one went [later](#which-mechanisms-earn-their-place).

*Medium* is `cut-relay-cpu` with 14 machines of each kind, 84 relays, 2,545 services, 5,000 clients and 72 visits a second, for 170 s. These are seed 1, one run each. Two that differ in nothing of weight were 0.9 points apart.

| Medium | Served | Worst slice after the cut's first 30 s |
|---|---|---|
| 0.4.1 | 90.3% | 77% |
| The gate, and no audits ahead of a period | 96.0% | 93% |
| **That, and a window that ends a quarter of an allowance before the period** | 97.6% | 100% |
| That, with a queue counted from about 55 ms and not 60 | 98.5% | 99.6% |
| The gate, with a first try for a quorum alone | 93.2% | 63% |
| That, with a window that ends half an allowance before | 96.7% | 99.4% |

On seed 2, run through the rollover to 360 s, the chosen rules served every visit from 30 s after the cut began. So the wider window moves no trouble to the rollover.
It is 75% wider with these periods of 10 minutes, and 25% with the usual four hours. A service that starts within an allowance of the period still publishes at once.

| `cut-relay-cpu`, on seeds that were not tuned on | Seed | Served | Worst slice from 30 s after the return | False errors |
|---|---|---|---|---|
| 0.4.1 | 7001; 7002; 7003 | 72.7; 72.5; 73.6% | 67; 62; 63% | 5; 0; 0 |
| Now | 7001; 7003 | 97.4; 96.6% | 100; 93% | 35; 29 |
| Now, with the quicker growth and all else of this release | 7004 | 96.7% | 99.8% | 71 |
| Now, with 0.4.1's warm-up | 7002 | 96.5% | 98% | 1 |

The goal of 98% is missed. Of those false errors, 33, 18 and 71 are `not_found`, and those that we looked at are from the first seconds, for services that had yet to publish.
The warm-up has become harder. The simulation's new clients used to pass for restarted ones, and most built no stems in a full network. Now they build them, as real new clients do. The gate's quicker growth may add to it, and we did not measure that apart. The last row undoes the stems, and has no wait for a spare stem.

`surge-small` served 42,409 visits over seven seeds, against 42,875, and fewer on six of them. Hosts do almost no upkeep there, and we found no cause.

## The warm-up's `not_found`

We guessed that other upkeep held up first publications. A trace of each start, dial and Put showed that it was under 3% of the Puts until the last services had started. The warm-up is just more than the relays can take:
new clients' links and stems are over half of its handshakes, by our count, and a third of the services published twice. The guards rationed, but their lottery had no visits to turn away, so only the price rose, to 0.4 s a pass at some. That slowed hosts most.

These are `cut-relay-cpu` on seed 7004, ended soon after the warm-up, one run each.

| | False `not_found` |
|---|---|
| As it was | 17 |
| A new service waits for its other points three times as long as its first took. This is in all the rows below | 14 |
| Late stems count as strain for dials and turnstiles too | 12 |
| Turnstiles never shrink | 10 |
| [No first stem while the guard rations](held-first-stems.patch), a patch to e5dcb698 | 0 |
| **A client's first stem takes part in the lottery.** If it loses, it waits for a visit | 0 |

The patch only moved the trouble. Its clients built their stems two minutes later, when they had forgotten the rationing, and a medium cut then turned away 698 visits, against 194. With the lottery that was 413.
It still has a price. Four stems in five lose here, and a client with none builds two at its first visit: one for that, and its stock. So the network is fuller when the cut comes. Untried: putting that stock off at random.

The longer wait took second descriptors in the warm-up from 37% of the services to 18%.

## The lottery after a cut

Hedges fill the relays for ten seconds, and the guards' share then falls far below what would fit. Of the visits that failed, 85% never had their turn: they lost two draws, while newer ones began at once.
A *small* cut is 66 relays, 600 services, 2,000 clients and 64 visits a second, for 50 s. Seeds 1 and 2:

| | Turned away in a small cut | Served in `surge-small` |
|---|---|---|
| As it was | 369, 241 | 6,026, 5,816 |
| An admitted visit gets 4 s, even past 7.9 s (the trial's `TURN`) | 352, 226 | |
| A later draw is the best of three; of eight | With `TURN`: 219; 118, 48 | Without: 5,848, 5,590; 5,147, 5,145 |
| Best of three, and guards cut their share at 0.4 of the pace | With `TURN`: 140, 95 | Without: 5,378, 5,304 |
| Best of three with `TURN`, and a target of 130 ms | 175, 96 | |
| One more draw for each 2.5% of the share above a tenth, with `TURN` | 209, 77 | 6,081, 5,904 |
| Nearly that, without `TURN` | 226, 168 | 5,887, 5,736 |
| **For each 2.5% above 15%, without `TURN`** | 273, 127 | 6,062, 5,849 |

A surge holds the share near a tenth, so the chosen rule does little there. `TURN` was left out, since it would make more errors later than the 8 s that we promise.
Putting off a newcomer's catch-up by up to 30 s was run only together with best of three and `TURN`, at full size on seed 7004: 785 were turned away in 90 s, against 979. Its own share is not known, and it lengthens the time with a seat unsure, so it was not kept.

| `cut-relay-cpu`, on seeds that were not tuned on | Seed | Served | Worst slice from 30 s after the return | False errors |
|---|---|---|---|---|
| With the row above the chosen one | 8001; 8002 | 98.9; 94.9% | 99.8; 99.5% | 0; 1 `busy` |

So 98% is met on one seed of two, and 99.9% in each slice on neither. Seed 8002 turns visits away before its cut. We have no run of the earlier code on those seeds; on seed 1 it served 99.0%, with 37 false `not_found`.

## Yielding has an end

Under a strain that lasts, the gate stays at its least rate. 200 spare points then took 17 minutes. A model tester also found 600 restarted services waiting for their checks, behind a proxy whose delay passed for a queue: 484 were left after 72 s.
So a check now yields for 30 s and a point for two minutes, and then they go at 25 circuits a second. Those took under 3 minutes, and 61 s on real processes, where 0.4.1 took 51 to 72 s.

That end cost a restart of every node in a network that is very short of packets, since all hosts' checks then came at once. These are `test_past_capacity.py`'s restart, run for 230 s, on seeds 12 and 13.

| A check yields | Served | |
|---|---|---|
| For 30 s | 69.6, 72.3% | |
| For two minutes | 72.0, 73.2% | It only moves the burst past the test's end: two slices after 150 s serve 65 and 68% |
| For good | 76.4, 75.1% | The best, but a host on a slow line would not say `reachable` for over an hour |
| For 30 s, and while the guard rations | 70.6, 69.8% | The burst comes as the rationing ends |
| **Until 30 s after the guard last rationed** | 71.8, 73.9% | Two minutes after gained nothing more |

Over the test's 90 s, on seeds 21 to 24 that were not tuned on, the chosen rule served 40, 35, 35 and 39%, against 34, 30, 29 and 35%. It failed 18 owed fetches against 24, with 42 false errors against 54.

## Errors

A visit now blames its host or the directories only if its own path was sound: see `OwnPath`. These are the false errors in `test_past_capacity.py`'s restart of every node, on seed 2.

| The path counts as congested if | False errors |
|---|---|
| Relays refuse its circuits now, as before | 12 |
| They did during the visit, or the guard was 400 ms late | 13 |
| **They did, or two stems in a row were 800 ms late** | 7 |

The queue was between relays, and the guard's own answers were prompt. In those that are left, all three points said that they had lost the host, and the visitor's stems were not late. The host that we traced was behind a guard that refused it, and made one dial a second.
So the visitor's `timeout` is what it saw, and the cure must be at that guard. A guard that stalls for seconds also counts, since on real machines its users were told `no_quorum`. That rule has not been run there.
At first a pool that built no stems counted as cut off too. But seats are middles, so a test that kills an arc then got `timeout` for a true `no_quorum`.
The narrower rule misses a client that is still trying its other guards: `Fetch.CountsTheWaitForItsClientTowardsItsTime` gets `no_quorum`, as it did with 0.4.1. The courier knows whether any stem's last relay answered, and should say so.

That restart's three expected failures pass on some seeds and fail on seed 2, so they stay marked.
With all the changes on this page, and others' of the same day, it serves fewer than at cc519e25. The cause was that checks yielded for only 30 s, which has [since changed](#yielding-has-an-end).

| Seeds 2, 3 and 4 | Served | False errors | Owed fetches failed |
|---|---|---|---|
| cc519e25 | 46, 27, 44% | 12, 28, 15 | 2, 11, 2 |
| Now | 37, 28, 28% | 2, 19, 13 | 3, 0, 3 |

## Which mechanisms earn their place

Each was switched off.

| | Without it | |
|---|---|---|
| `Intake`, for visits | 200 clients on a starved core serve 21%, not 30%, with 371 false errors, not 0 | Kept |
| `LinePace` | Four of eight `ThinClient` tests fail | Kept |
| Its wait behind refused circuits | `LimitedGuard.AClientThatAsksTooMuchStillUsesMostOfItsRoom` fails | Kept |
| Turnstiles that shrink under strain | That restart fails 18 owed fetches, not 7, with 22 false errors, not 13 | Kept |
| A courier's wait for a spare stem; one try for a point's dial while stems are refused | The tests of thin lines, slow guards and floods pass | Deleted |

[A patch](refusals-and-lanes.patch) to 466e8cd8 switches off two more, at relays. These are seeds 21 and 22. The flood is `flood-100-links` with relays of `speed = 0.03` and no limit on their lines.

| Served | `surge-small` | `collapse-small` | The flood's honest visits |
|---|---|---|---|
| As it is | 5,004, 5,673 | 90.7, 77.9% | 96.2, 97.4% |
| No refusals for lag, nor the samples of lag that they prompt | 5,043, 5,880 | 94.4, 84.1% | 88.6, 96.3% |
| No such refusals, with the samples | 4,933, 5,951 | 91.0, 87.6% | 96.2, 95.5% |
| None at middle hops | 5,140, 6,001 | 92.0, 86.1% | 96.2, 95.5% |
| One lane for all but a link's excess | 5,362, 5,729 | | 96.5, 89.7% |

On four more seeds of the flood, the first four rows all had means of 94%. So refusals for lag seem to earn nothing, and at middle hops they cost about 4% of a surge.
Both stay for now: they came from a collapse on real machines, and neither real machines nor thin lines have been tried without them.

So the three steps before a visit stay. They answer for the processor, the line and the network, and each is blind to what the others see.

## What failed

- **A first try for six seats of nine,** with the rest left to the gate. We expected a third less publishing in the worst minutes. It gained nothing that shows through the noise, and would leave seats empty at a rollover.
- **A baseline that followed the median down quickly.** It served the simulation, whose links all take 50 ms. A unit test with paths of 300 to 600 ms let 19 jobs a minute through a calm network: such a baseline sinks to the luckiest paths, and a fifth of all medians then look late.
  So the baseline is now the least of a mean of 32, and the margin grows with the paths' own deviation.
- **Gating the first audit after an outage.** It is how a host learns that another has taken over. A host that returns finds its guard strained, so 8 of 100 services still had two hosts 45 s later. That audit, and the Put to a seat that shows another descriptor, now pass the gate by.

## Limits

- A host with a few services does less upkeep than the gate's least rate, and takes too few stems to see a queue. It does not yield, but for a strained guard.
- A host that starts in a queue learns that as usual, until the queue falls.
- What is lost now is the first 30 s of a cut, when retries make the lottery overshoot. That is no upkeep.

## Fetches

A fetch used to give a question up after 10 s and hold that against its seat. It now repeats the question on a new stem and keeps the old one. These are the owed fetches that failed in the three small full networks of `test_past_capacity.py`, on seeds 1 to 3.

| | 0.4.1 | Late answers | And the gate, saved points and resting clients |
|---|---|---|---|
| A restart of every node | 86, 99, 114 | 77, 80, 87 | 0, 7, 7 |
| Silent relays | 11, 3, 5 | 9, 3, 3 | 0, 6, 6 |
| A restart of the relays | 9, 7, 11 | 7, 7, 10 | 8, 5, 8 |

The last two networks serve under a tenth of their visits after the fault. We did not trace the fetches that still fail there. Each says `no_quorum` or `timeout`, even if no seat was seen to fail.
