# Fault tests

This page left the manual in 0.5.0, and its figures are of the builds that it names. [Performance](../../docs/performance.md) has today's.

[The rig](../../docs/development.md) runs real processes, records what every publish, fetch and visit got back, and
checks that history against [the directory's promises](../../docs/protocol/directory.md#promises). The checker is
model-written, from the promises and not from the code, and sees only control sockets and SOCKS.

```sh
scripts/rig run storm          # 30 minutes of faults under load
scripts/rig run churn          # 1,000 services through ten rollovers, then a wide loss; 13 minutes
scripts/rig run storm:power    # 30 power cuts; 7 minutes
```

Run them as root. Each exits 1 on a violation. `--seed` fixes the order and length of the faults, but not
relays' keys or timing. The tests `test_directory_faults.py`,
`test_time.py` and `test_repair.py` are the short forms.

The results are from an AMD EPYC virtual machine with 32 cores, which other work shared, with seeds chosen beforehand.
The journal has this release's runs (`journal/rig-runs-of-0.4.1.md`) and earlier ones (`journal/faults.md`) in full.

## Known failures

- **A split can take all three of a client's guards of one colour.** It then fetches nothing through that colour until the split
  heals or the roster marks them down, though the seats may be well. That is the price of [pinning](../../docs/protocol/circuit.md#paths).
  The checker does not excuse it, so a split of over 25 s can fail a storm. A host can lose its three too, and visitors
  to the services behind them are then told `timeout`, and `offline` once its leases have ended.
- **A host that can reach no standby stays with a [slow guard](../../docs/protocol/circuit.md#a-late-pin).** With the guard at 20 kB/s, nearly all its visitors are told
  `busy`, or `timeout` (`journal/bugs/guard/slow-guard-offline.md`) if the guard loses its links. Any host stays with one of whose weight it uses a quarter.
- **`churn` misses its goal for `not_found`,** a median of 0.25 s, so it always exits with 1. The five round trips (`journal/bugs/network/churn-not-found-goal.md`) alone take that long.
- **`churn` also misses its goal that no slice stand out.** A relay freezes 2.6 s before a slice, which is excused only within 2 s. Some visits that begin in the next 4 s take 3 to 7 s.
- **`not_found` takes 10 round trips, not 5,** while the last period's descriptors are in force: the first 30 minutes of a
  4-hour period, or a quarter of a short one. To be sooner, every cold visit would have to
  ask both periods (`journal/faults.md`).

## What is checked

| Violation | Meaning | Excused |
|---|---|---|
| `old_revision` | A fetch gave less than was acknowledged in that period before it began, or a publish gave no more | Never |
| `other_digest` | A fetch gave an acknowledged revision with other bytes | Never |
| `client_went_back` | A running client gave less than it had given before in that period | Never |
| `not_found` | Said of an acknowledged descriptor that had not expired | In its last second |
| `failed_fetch` | Any other failure to fetch one, or a descriptor of an earlier period | If it was not *owed* |
| `old_period` | A fetch passed over an acknowledged descriptor for the last period's, without `later_unknown` | Never |
| `expired` | A fetch gave a descriptor that had expired | Never |
| `too_few_acknowledgements` | A publish named less than a write quorum | Never |
| `wrong_bytes`, `silent_gap` | A visit got other bytes, or a clean end too early | Never |
| `no_recovery` | A relay was not sure, or an authority not healthy, 45 s after a fault | A relay, for two more periods, if k disks of an arc were wiped |
| `crash` | A node ended by itself | Never |

A fetch by a client that is not cut off is *owed* in either of two cases:

- A read quorum of that period's seats was up, sure and not cut off throughout it.
- No more seats had *failed* than a read quorum leaves out, whatever the rest said of themselves. No authority need be up.

A seat has failed if its relay was down, cut off or full in the last 30 s, or the rig took its data and it has not been sure since. A newcomer that was never sure
has failed only if its predecessor has too. Founders that lost data have not, beside k seats that are well.

A node is up while one process keeps answering `status` within 2 s. Its seats' state is taken from there too. A descriptor that was
acknowledged ahead is owed in its period, though its host has died. `no_quorum` is not excused by a descriptor's expiry more than 5 s
into the fetch. The checker allows network time to be 1 s behind its own clock.

`test_directory_faults.py` plants violations in made-up histories, and one on real processes by
rolling every relay's disk back.

| Not checked here | Where it is |
|---|---|
| A descriptor's signatures, or that anybody published it | `test_hostile_relays.py` |
| One revision acknowledged to two publishes that overlap. No storm has two hosts with one key at once. | `Twins.*` |
| A `status` that shows less than was acknowledged | The simulation |
| Why a visit failed, even with `not_found` or silence | The summary counts each outcome; `churn` limits failures |

## Faults under load

`storm` has 24 relays, 4 authorities and 60 s periods. Twelve services publish each second. Three
more start every 10 s, publish, and are killed for good. Three clients fetch 18 times a second
and make 10 cold visits a second. As many fetches again are by clients that live for 2 s, so that no memory of theirs
can hide an old revision. Faults come one at a time, mostly for 2 to 40 s, aimed at an arc in use:

| Kind | Faults |
|---|---|
| SIGKILL | k−1 seats; k to n seats; 30% of relays; the whole network |
| SIGSTOP | k−1 seats; k to n seats |
| Partition | k−1 seats; a split of relays, authorities and clients |
| Old state | k−1 seats, alone or with a restart of the whole network; a host |
| Empty state | k−1 seats; k to n seats; all n in turn; a host |
| Full disk | k−1 to n seats, with an authority, a host and a client |
| For 65 s | k−1 seats dead while another restarts, or all the rest; k−1 holders dead as the seats that missed a revision return |
| Combined | k−1 old disks, k−1 seats that missed a revision, and its other holders frozen |
| Authorities | One dead, cut off or wiped; all dead across two rollovers; all dead until just after a ring was due to be used |

**The storm passed,** at 30b45787 on three of the CPUs, with 51 faults of all 24 kinds.

| In 30 minutes | Cases | Failed |
|---|---|---|
| Fetches checked for an old revision | 41,546 | 0 |
| Owed fetches | 34,323 | 0 |
| Waits for recovery | 65 | 0 |
| Visits, none of which is owed | 18,055 | 268 |

About 250 of those visits gave `no_quorum`, while five or more of an arc's seven seats were dead or frozen.

## Simulated schedules

```sh
LH_SCHEDULES=2000 LH_FIRST_SEED=5000000 build/tests/directory_test --gtest_filter='Simulation.KeepsThePromises'
LH_SCHEDULES=2000 LH_FIRST_SEED=5002000 build/tests/directory_test --gtest_filter='Simulation.KeepsThemOnALargeRing'
```

Of 486,000 [schedules](../../docs/development.md) on seven and nine seats, none gave an old revision. Four showed two stalls (`journal/bugs/dirstore/arc-stays-stopped-after-storm.md`), which are mended. A third had liars, and a quarter had relays that run twice.
Of 1,500 on each of five other shapes, none gave an old revision.

After each step they check every quorum that a client with any roster could make, for an old revision or other bytes. 30 s after the
faults end, a fetch is owed unless too many seats have failed, [as above](#what-is-checked). Later, in every schedule, a publish must be acknowledged within 10 s with all but a write quorum dead,
and be fetched after more have restarted. `scripts/plant` shows that the tests catch each rule's removal.

## Costs

`scripts/simulate seats` freezes 3% of 3,000 relays while 1,000 services publish, about every 10 s. All 10,023 publishes were acknowledged, in a median of 0.31 s and at most 4.4 s.

In `cost-dead`'s network of 198 relays, whose arcs have nine seats, one run of seed 7 gave these [messages](../../docs/development.md):

| Work | Messages | Result |
|---|---|---|
| A visit's lookup, without its stem | 8.0 | The median visit takes 0.93 s |
| A lookup of an address that nobody runs, with its circuits | 51 | A median of 0.25 s |
| The same, two minutes after 30% of relays froze | 58 | 10% give `no_quorum` |
| The same after 45% froze | 67 | 72% do |
| A publish, with its circuits | 113 | A median of 0.21 s |

A 10% loss of 1,500 directories leaves 0.80% of arcs with no quorum, in `Ring.LosingATenth*`. The journal (`journal/reading-seats.md`) compares other widths.

## Churn and rollover

`churn` has 60 relays, 50 ms links, 60 s periods, and 1,000 services on 20 hosts. Eighteen clients
make 50 cold visits a second. A third of the hosts and clients have clocks wrong by 45 s, 7 minutes or
30 minutes, either way. Relays are killed and replaced at 60% an hour, which is six in a run. An
address that nobody runs is looked up 300 times. Last, 18 relays are killed at once, and 2,000 visits
to random services follow, from 5 to 25 s later.

At 30b45787, on five of the CPUs, it broke no rule and served all 30,079 visits, with a p99 of 1.8 s. It also served all 1,996 after the wide loss, with a p99 of 4.1 s.
**It [missed two goals](#known-failures):** `not_found` took a median of 0.31 s, and one slice stood out.

`churn` fails if any slice's p99 is over 1.5 times the median slice's, unless a relay died then. Services publish between a period's 30th and 45th second, which doubles the CPU that the nodes need.
A network without that to spare shows it in those slices: see [overload](overload.md) for what it then does.

## Power cuts

`storm:power` gives each of 16 relays and 4 authorities an ext4 image. While eight new services publish
without pause, it shuts down every file system without a flush, and kills the host for good. Then it
restarts the network, and a new client fetches each descriptor.

In 30 cuts (`--seed 41`), after 6,762 acknowledgements, all 240 fetches gave the last acknowledged revision or a
later one. This is one machine's file system, so it says nothing of a disk's own cache.

Ten power cuts on six virtual machines, each within 73 ms of an acknowledgement, lost no revision either. The [outside check](../../docs/development.md) cuts power too.
