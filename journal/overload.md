# A network that is short of CPU

This page was written after the work, from its commits, its code and new runs. **The figures that guided each step
were not kept**, nor any option that was tried and not committed. Where a reason is given without a number, it
is the commit message's. Today's results are in [Performance](../docs/performance.md).

## The problem

A [rehearsal at scale](scale.md) and a [starved wide loss](faults.md#rollover-and-wide-loss-under-a-starved-cpu) both
collapsed, and did not come back. Hosts admitted introductions by their capacity, but nothing did so for relays or clients.
Three limits on stem pools had been tried for the wide loss, and none was kept.

89fcd54 added `bench/overload`, which reproduces it in a minute. Run again at that commit, with 24 relays on one core and
400 visits a second for 14 s, it shows the loop:

1. A relay does every handshake as it arrives, so cells and pings wait behind them.
2. To an origin, a slow relay is a frozen one. It hedges, drops the stems through that relay, and builds others.
3. A slow guard is a silent one. Origins left a guard 2,100 to 2,846 times in a run, and each lost its circuits.

The relays stayed fully busy, and did over 1,000 handshakes for each visit served, where about 20 is usual. Two to five of
the 400 were served. None of the runs recovered in the 24 s after the load had fallen to 50 a second.

## What was built, in order

| Commit | Change | Why |
|---|---|---|
| 7e0b022 | Relays queue handshakes behind cells, later hops first, and refuse what has waited too long. Origins back off, and stop hedging behind a strained guard. Clients begin a visit only when they have time and circuits for it. | A refusal costs no key agreement, and tells "full" from "frozen". A first hop is where least has been spent. |
| baac4be | Strict priority (with every fourth turn shared) gave way to weights, a lane for busy links and a limit for each link. A slow attempt is kept. | One link could fill the queue for first hops, and hosts waited behind crowds of clients |
| eb0f90f | A vanguard's refusal no longer strains by itself. Idle pools repair over five minutes. | One full vanguard stopped every hedge of its users. After a wide loss, idle clients rebuilt as many circuits as all visits need. |
| 6f03d81 | Only a guard or vanguard is asked again. Strain takes two vanguards. No errands before hop 2. | A later hop could signal to the guard by how often it refused. One vanguard could forge refusals. An early errand bought 64 handshakes for the price of one. |
| a987eb9 | A pool is short for 5 s, not until it is full. A visit waits 8 s for its turn, not 4. Attempts past the 24th are paced. | An idle pool that was refused built one circuit, where a visit needs two, so its client said `overloaded` for minutes |
| 0386b15 | No hedges while no guard answers | Not recorded |

## What a second reading found

A model-written reading held the code to its protocol page. Each fault has a test that failed before its fix. None was
seen in a run, and their effect on the benchmark was not measured apart.

1. **Stems were still dropped under strain.** The sieve for [quick paths](quick-paths.md) paused when a relay had been doubted, and
   strain casts no doubts. So the change had switched off the sieve's own brake, and up to a quarter of the stems that an
   overloaded network had just built could be thrown away.
2. **A stem's last relay could hold a fetch.** Only a missing reply counted against a stem. A forged refusal, or any bytes that did
   not open, reset the count, so a fetch asked through the same liar for its 25 s. Only an answer that opens resets it now. The price is one
   more stem when three directories in a row really refuse.
3. **A resume could wait behind new visits.** They shared one queue, newest first. Resumes now have their own.

The same reading left these alone:

- A visit that waits for circuits polls every 100 ms, and goes to the front each time. So "newest first" holds only loosely while a pool is short.
- Under strain, three quarters of new stems can still take the quickest vanguard. Strain is kept out of the choice of relays, since a guard can cause it.

## What it costs, and what it does not solve

This page's figures are from a first set of three runs, with 5a5fefc as *now*, at a load average of 43 to 126:

| Starved | Offered a second | Build | Served a second | First byte, p50 / p99, s | Back to normal after | Hop handshakes for each served |
|---|---|---|---|---|---|---|
| Relays | 400 | Before | 2 to 5 | | Not in 24 s | 1,079 to 1,303 |
| | | Now | 207 to 248 | 5.1 to 5.3 / 21 | 12 to 14 s | 35 to 37 |
| Hosts | 400 | Before | 279 to 332 | 3.0 to 5.1 / 8.7 to 9.8 | 8 s | 37 to 45 |
| | | Now | 255 to 339 | 3.0 to 3.8 / 8.6 to 9.0 | 8 to 10 s | 33 to 54 |
| Clients | 600 | Before | 561 to 602 | 18 to 24 / 31 to 36 | Not in 24 s | 33 to 40 |
| | | Now | 321 to 405 | 1.0 to 1.2 / 8.5 to 8.8 | At once | 21 to 24 |

**Refusing loses visits that a queue would have served.** With clients on one core, the old build served 93 to 100% of a 14 s burst,
at a median of 18 to 24 s, and was still behind when the run ended. The new one served 54 to 68%, at a median near 1 s. In one further run
the old build served 30% of all visits and left most others with no answer, and in the second set of three, 31 to 56% of the burst. The project counts a visit by its wait,
so the quick refusal stays.

**Starved hosts gained nothing.** Their own admission already answered `busy`, and the two builds are within each other's spread.

**Starved relays still waste half their work,** at 35 to 44 handshakes for each visit served. A host whose stems are refused lowers its
capacity and says `busy`, to a visitor who has already spent a lookup, a stem and a rendezvous circuit. About half of the refusals are of that kind.

A burst could hide a slow decline: through 14 s, the visits served in each step fell from 348 to 145 a second. A run of 90 s showed that they
level off, at 115 a second on average from the 20th second on.

## Beside the build without overload control

In this second set of three runs, *before* is 89fcd54 and *now* is 8a6881d. The two ran at the same time under `nice -n -10`, on ten cores each, and
changed places in the second run. Other work kept the load average at 61 to 158, and shared those cores. The builds also differ in other
changes, some of which make a visit cheaper.

| Starved | Offered a second | Build | Served a second | First byte, p50 / p99, s | Back to normal after | Hop handshakes for each served |
|---|---|---|---|---|---|---|
| Relays | 400 | Before | 5 to 10 | | Not in 24 s | 878 to 987 |
| | | Now | 197 to 231 | 4.7 to 6.4 / 18 to 27 | 12 to 20 s | 36 to 41 |
| Hosts | 400 | Before | 234 to 268 | 4.3 to 8.5 / 10 to 18 | 12 to 14 s | 45 to 56 |
| | | Now | 219 to 302 | 3.8 to 5.5 / 9.4 to 13 | 8 to 12 s | 32 to 61 |
| Clients | 600 | Before | 188 to 335 | 19 to 22 / 39 to 42 | Not in 24 s | 64 to 102 |
| | | Now | 283 to 369 | 1.0 to 1.7 / 8.6 to 8.8 | At once | 22 to 25 |

With relays starved, the visits that the earlier build did not serve got `no_quorum`, `timeout`, `offline`, a reset, or no answer.

At 57bfe26, on a quiet machine of family 25, the same bursts served 252, 265 and 244 a second with relays starved, 251, 208 and 252 with hosts,
and 391, 388 and 434 with clients.

Two single runs differ between 5a5fefc and d383c3b, on unequally loaded machines. After the freeze of all relays, visits that got `offline` fell
from 383 of 3,055 to none. In the run of 90 s with relays starved, errors other than `overloaded` and `busy` rose from 0.4% of the visits served
to 3.9%, while those served rose from 115 a second to 165.

## The benchmark's runs in full

This is the detail behind [overload.md](results-0.4.1/overload.md), as it stood shortly before 0.4.0.

Each run offers a burst of 14 s to a network in which one role is held to one core. The figures are of three
runs at d383c3b, before guards admitted visits. [The journal](overload.md#beside-the-build-without-overload-control) compares a build without overload control.

| Starved | Offered a second | Served a second | First byte p50, s | p99, s | Back to normal after, s | Hop handshakes for each served |
|---|---|---|---|---|---|---|
| Relays | 400 | 276, 255, 257 | 3.9, 4.1, 4.2 | 19, 20, 20 | 10, 10, 12 | 34, 36, 35 |
| Hosts | 400 | 324, 335, 280 | 2.0, 1.4, 2.7 | 8.1, 7.9, 8.6 | 6, 6, 8 | 40, 36, 49 |
| Clients | 600 | 448, 453, 395 | 1.0, 1.0, 1.0 | 8.4, 8.0, 8.5 | At once | 20, 21, 20 |

Every visit that was not served got `overloaded` or `busy`, but for one reset.

*Served* counts the burst's visits that got their page, however late, so it is more than the core can keep up.
In one run of 90 s, starved relays served 165 visits a second from the 20th second on, and starved clients 539.
With relays starved, 3.9% as many visits as were served ended in another error, mostly `timeout` or `no_quorum`.

- After all relays had been frozen for 10 s, and came back on one core, all but one of 3,012 visits were served, the slowest 1% after over 16 s.
  It took 6 s to be back to normal (one run).

The figures above were taken behind a delay proxy, with BBR. Times and handshakes are over the whole run, and times are of visits that
were served, whereas the rig counts a failure as infinite. *Back to normal* is the first step after the
burst from which every step served 95% of its visits, with a p90 under 2 s.

The machine was a KVM guest with 32 AMD EPYC cores (family 26), of which the benchmark had 12. Other work, meant for the other
cores, kept the load average at 20 to 58.
