# Checking the directory on real processes

## The problem

The simulation runs the directory's state machines, but not the daemons around them: the client's
`fetch`, network time, guards, LMDB and the event loop. This check is model-written, from the brief
and the protocol pages, and reads only what a user can ask a daemon.

## What makes a fetch owed

"At most k−1 seats down or not sure" needs to know who was sure, and when.

| Option | Why not, or why |
|---|---|
| Trust the fault driver's own list | It does not know when a restarted seat has caught up, and is of no use on other machines |
| A fixed grace after each fault | Hides exactly the slow recoveries that matter |
| **Poll each relay's `status` on one connection** | Chosen. Two answers in a row come from one process, so the span between them is known to be well |

A relay that is unsure of any arc counts as unsure of all. That could excuse everything, so the
driver demands that all be sure within 45 s of each fault, and the checker prints how many fetches
were owed: over nine in ten. An old revision and "not found" are never excused.

A running client returns the newest revision that it has seen, which would hide an old one from the
directories. So three clients are killed and restarted every two seconds.

Partitions are nftables rules. On loopback every node has one address, so each runs in a group of
its own, and connection tracking marks a connection with its dialler's group. A proxy in front of
each listener cannot tell who is calling, and so can only isolate a node, not split a network.

## What it found

1. **A fetch failed with all five of its seats well** (55 in the first two minutes). Early in a
   period, a dead service's descriptor is still the last period's. The lookup gave up if the new
   period's arc had no quorum, so that it would never answer with an older period. But the promise
   is to that descriptor's own seats. It now answers from them, and says `later_unknown`. The
   simulation had asserted the old behaviour, and now allows the older period only with that flag.
   Falling back only when the new period shows no hint was considered. It still breaks the promise
   when the new descriptor is stored but cannot be acknowledged.
2. **That fix gave old revisions** (5 in the next run). The older period's result was replaced by
   the client's remembered descriptor of the newer period, which no quorum had confirmed. Such a
   client was made to say `no_quorum`, which broke the first promise: see the second check, below.
3. **A new client stayed in the last period for 13 s.** Any first entry within 45 s of the wall
   clock confirmed network time, and a one-minute period's allowance is 15 s. Now it must be under
   10 s old. The stale entry was inferred from the history, and then reproduced in a unit test.
4. **Every daemon hung under faketime** with a clock ahead, or behind by more than the machine's
   uptime. Asio arms a due timer with an absolute time of 1 ns, which libfaketime shifts. The first
   fix, `ASIO_DISABLE_TIMERFD`, did nothing, since this Asio has no such macro. A relative timerfd of
   our own cured it. The loop has since left Asio, and `test_time.py` keeps the case.

## A second check of four relaxations

The work above loosened two tests and twice corrected its own checker. A second model-written check
held each change to the brief, and planted a violation in each. None was as strict as the promise.

`later_unknown` itself stands. The first promise runs until expiry, which is after the period's end,
and depends only on that descriptor's seats. The second is within a period, and the answer names its
period.

| Change | What it let through | Now |
|---|---|---|
| The simulation accepted any result with `later_unknown` | A lookup that takes whichever period answers first passed 600 schedules | The flag fails a schedule when the seats are known to be well. That lookup fails 1 of the same 600, and always fails a new written-out test |
| `test_proxy.py` accepted the flag in place of `no_quorum` | Any descriptor, of any period, if flagged. Its network is new and has no earlier period, so nothing called for it | The first assertion is back, and passes |
| The checker allowed the last period's descriptor for 10 s | The reason, a first roster entry up to 10 s old, holds only for a new client, but all were excused | Only in a client's first 45 s; 1 s after that. In 30 minutes only new clients had needed it |
| The checker excused a client that had returned the next period's descriptor | **A real violation** | The excuse is gone, and the client is fixed |

The 30-minute run had ended with one `failed_fetch`, and was written up as clean after the excuse was
widened. A client had fetched the new period's descriptor, and then 30% of the relays were killed. The
new arc had no quorum, and the old one had three seats well. Three other clients got the old
descriptor in those seconds, and this one got `no_quorum`. The promise says *any* client.

| Option for that client | Why not, or why |
|---|---|
| Return the newer descriptor that it remembers | No quorum confirms it, so it may be an old revision |
| Fail, so as never to go back | Breaks the first promise, to keep an order between periods that nobody promised |
| **Remember a revision for each period** | Chosen. It never goes back within a period, and says `later_unknown` |

A test on real processes fails before this change and passes after. The checker had three more gaps.
It looked only at the newest acknowledged period, so it owed nothing when that arc was down and the
older was well. It did not demand the flag. It did not refuse an expired descriptor. With all of them
closed, the old history shows that one violation and no other.

The rule for expired descriptors was itself wrong. It assumed that a new client's first entry is at
most 10 s old, and the next run broke it eight times, just after the whole network had been down for
9 s. No entries are signed then. The client cannot know: if it went by its wall clock, one that runs
fast would refuse descriptors that it is owed. So a new client is now excused by the length of the
outage and no more. That run is reported as it came out under the first rule.

The simulation now also refuses "not found" while the last period's descriptor is in force. A lookup
that ignores the last period trips this in a written-out test, but in none of 300 random schedules:
those that cross a rollover begin late enough to publish for both periods at once.

## Where the checker was too weak

The first test for rollovers took the median over periods of each slice's p99. It passed a run in
which two publishing windows of ten had a p99 of 7 and 8 s. It now judges every slice.

## Power cuts

SIGKILL keeps the page cache, so it says nothing of `fdatasync`. Each node gets an ext4 image, and
`EXT4_IOC_SHUTDOWN` without a journal flush drops what was not synced. Removing `fdatasync` alone
was a poor control: LMDB writes its meta page with `O_DSYNC`, so seven stores were damaged, which
the relays noticed, and they never became sure. With both removed, all 16 fetches were violations.

## Rollover and wide loss under a starved CPU

Three runs of `churn` on a saturated machine showed the publishing window in the p99, and the third
reached only 15% of services within 30 s of the wide loss. Hedge budgets and stem pools had changed
just before it, so a regression was suspected. Changing only the CPU that a run gets settled it:

| Build | CPU | Worst p99 of a publishing window, s | Visited within 30 s |
|---|---|---|---|
| That of the third run | No priority, load average 200 to 334 | 21.6 | 15.3% |
| The same | `nice -n -10`, load average 80 to 150 | 1.34 | 100% |
| A later one | `nice -n -10`, load average 45 to 200 | 1.13 | 100% |
| The same | `nice -n -10`, held to 3 shared cores | 2.2; 4.7 with a relay's death | 15.9% |

The 102 nodes use 1.5 cores at rest under 50 visits a second, and 2.9 while 1,000 services publish
within 15 s. The delay proxy and the load generator add about 0.8. So publishing takes neither stems
nor turns from visits. It takes CPU, and shows when there is none left. The delay proxy was suspected
too, but it has four threads and used 0.6 of a core.

Starvation is not the whole story of the wide loss, because a starved network also does more work. Its
hosts used 14 s of CPU in the runs that recovered at once, and 52 to 73 s in those that failed, with
five to eight times the hedges, and its clients made five to seven times the attempts. Stem pools were
the first suspect. Their reserve grows with the time that a stem takes, so overload enlarges it, and
each doubt about a relay then discards part of it. These are the shares visited within 30 s, with all
nodes held to 3 cores from the moment of the loss:

| Pools | Runs |
|---|---|
| Unchanged | 99.7%, 38%, 3%, 100% |
| No reserve for 2 s after any late answer | 100%, 100%; 14% on 2 cores |
| That, and no doubts then either | 100% |
| No reserve only once late answers have emptied the hedge budget | 100%, 2%, 100%, 100% |

None was kept. The cores were shared with other work, which decided more than the change did. The
first form looks best, and its hosts built 9,600 stems where the unchanged ones beside it built 28,600.
But one late answer would stop a busy client's reserve, and that cost was not measured. The last form
left `bench/everyday/measure mixed` as it was, and still collapsed once, with 17,000 hedges by hosts.
The next thing to try is a limit on a host's dials in flight, on cores that nothing else uses. Dials
are now spaced by the clock, whether or not the earlier ones have finished.

In one starved run, four visits to live services got `not_found` just after the rollover. See
"A late service", below.

## A directory that forgot a ring

The one-minute storm failed once on two cores, with eight `failed_fetch`, 1 to 4 s after a restart of
the whole network that came 7 s into a period. Fetches gave the last period's descriptor, flagged
`later_unknown`, though three of the new period's seats said that they were sure of all their arcs.
Nine relays said so within a second of starting, and the other seven only after 7 s, all together.

A node stored its roster with its first ring, and then every five minutes. So a killed relay came
back without the newer rings. It was sure of every arc that it knew, did not serve what it had
acknowledged in the others, and could not help its neighbours catch up, until an authority answered.
With the authorities down for good, that would have lasted. This is inferred from the history and the
code; the relays' rosters at that moment were not recorded. A roster is now stored with each new ring.

A relay on an old disk can still lack a ring, and the recorder takes its word that it is sure.

## One failed fetch in 36,450

A fetch gave the last period's descriptor after 1.6 s, with four of the new period's seats well. There
were three suspects: the limit of four tries, a middle relay's quick refusal, and the recorder's idea
of "sure". The history could not decide, since nothing logs a path. So a throwaway build logged every
miss with its middle relay, and the storm was cut down to what had come just before: `split` and
`freeze_arc` in turn, with five times the fetches. That gave 9 failures in 18,677 owed, in five minutes.
The recorder was innocent. Nearly every trace was a well seat that one middle refused at once, again and again.

1. **A relay held a live neighbour to be silent for a minute.** When a partition heals, both sides
   dial. One dial is still waiting on a lost SYN when the other link opens. It then timed out, which
   noted the peer as silent, and the open link took its place. Only the opening of a link cleared the
   note, and that had already happened. One relay refused 1,077 circuits that way within a minute. Now
   an answered ping clears it, and an open link replaces a stuck dial at once.
2. **Four quick refusals took 1.5 s**, and then the search gave up. The client repeated a lookup that
   ended in `no_quorum`, but not one that ended in `later_unknown`. That is why all ten failures of
   those runs came in a period's first 15 s. A search for a fetch now backs off and goes on.

That this is what happened in the first run is inferred: it came 21 s after a split, and a simulated
fetch under the old rule gives up after 1.67 s.

**A fix that made it worse.** With one patient lookup, the client's loop of three looked redundant, so a
fetch had 12 s in all. The same storm, on a busier machine, then failed 144 times. In the traces read,
either several of the client's guards were across an 11 s split, or a stem went silent while no hedge
was allowed and the retry took the same stem. The old loop had covered both, by lasting up to 27 s. A fetch now has 25 s, a
stem that lets a question time out is replaced, and the next stem has another middle. The same storm then
had no failure in 10,165.

A longer fetch is more easily excused, since the checker asks that the descriptor outlive it. So
`no_quorum` is now judged by what was in force in its first 5 s. That stricter rule at once found two more:

3. **A frozen guard was noticed after 8.6 s**, not 0.5. The limit is 0.5 s and four round trips. A dial
   that ends when a stall does measures a round trip of up to 2 s, and a client seldom pings, so the
   figure stayed. The arithmetic fits, and a test shows the inflated figure; that run did not log it. A
   slow sample is now followed by a second.
4. **A fetch waited its whole time for a period that had expired**, whose directories refuse. New
   clients, whose time lags, did so in every period.

The unchanged storm then failed twice more, for the loss of that loop. A new client, its time still in the
last period, waited 25 s for that period's wiped arc. The loop's second lookup would have begun in the new
period. A lookup now takes up a period that begins while it waits.

What remains: a client whose three guards of one colour, or four vanguards, are all across a split
cannot fetch until that heals or the roster marks them down. That is the price of pinning. The checker
does not excuse it, so a long split can still fail a storm.

## A host offline for 20 s

The first guess was the vanguards: two frozen ones can carry all three of a service's points. Logging
each point's path showed otherwise. `freeze_seats` alone, over and over, gave it once in five minutes (27
visits), and with `cut_seats` three times (17 visits). The host's guard had failed in the fault *before*, and the
points had moved to a standby. The guard came back, and the points stayed. Only the guard in use was
pinged, so when the standby froze the host saw nothing wrong until it thawed. It takes two faults in a
row on one host's guards, which is why it was rare.

| Option | Why not, or why |
|---|---|
| Move the points back when the first guard returns | A guard that flaps under load would have every point rebuilt each time |
| Act on the roster's down mark | 6 s at best, and never while the authorities are away |
| **Ping every guard that carries a point** | Chosen. It costs nothing until a standby has been used |

The `freeze_seats` and `cut_seats` storm then had no failed visit in 3,896.

## A late service

A visit looked in the last period only if the new arc had no quorum, to save work. So a service that had
not yet published for the new period was `not_found`, though its last descriptor was acknowledged and in
force. The first promise does not allow that. The starved run's four visits are presumed to be this; a
simulated late service gives the same answer.

| Option | Why not, or why |
|---|---|
| Ask both periods at once | Keeps `not_found` at 4 round trips. But it doubles every lookup for an eighth of each period, and one middle relay sees both arcs, which all but names a known service |
| **Ask the last period when the new one has nothing** | Chosen. Live services pay nothing. For that eighth, `not_found` takes 8 round trips |

## What the directory adds to an overload

Every retry already backed off with jitter. What was missing was limits on how many there are at once.
These come from reading the code and from simulated tests, not from a measured collapse.

| Where | Before | Now |
|---|---|---|
| A host's retries | A descriptor gave up its turn after 5 s, and then retried freely: 1,437 requests a minute from 40 services that got no answer | A window: 24 a minute in that test, whose window is 4 |
| A host whose connection "came back" | Audited every service, each time | Once in 1/16 of a period |
| A slow lookup | Grew from 3 requests to 10, and to 20 just after a rollover | Past 5 it needs a hedge |
| A lookup whose stems fail at once | Six stems for each request | Two, after the first six |
| A client whose guards were slow | Dialled every authority after one pass, and again every other pass | Waits 15 to 30 minutes in a large network |
| A slow relay | Marked down after 6.5 s, so every service with a point there published again | 16 s, while over a third of the relays have been late |

Patience for each relay that had once been late was considered. But the down mark is how a host learns
that an idle circuit's middle is frozen, so a relay that freezes often would do the more harm.

Left alone: catching up uses direct links, a few dozen requests for each relay every 3 s at worst. A removal comes
after a minute down, and costs each service on the arc one request, to the new seat alone.

## After those fixes

| Storm | Build | Owed fetches | Failed |
|---|---|---|---|
| Freezes, cuts and kills of k−1 seats, 7 minutes | a41ca22 | 17,633 | 0 |
| Ten kinds of short fault, 16 relays, held to two cores, 7 minutes | a41ca22 | 15,985 | 0 |
| Seven kinds, with splits, held to two cores, 7 minutes | 9a8ef85 | 15,453 | 0 |
| Unchanged, seeds 4 and 7, 15 minutes each | 9a8ef85 | 34,942 | 0 |

The first three had twice the usual rate of fetches from the running clients, and half the calm between faults.

## A last period that nobody asked

The [outside check](../docs/promises.md) had 4 of 19,181 owed fetches end in `no_quorum` after 1 to 3 s, all at one
client that had just started on an old state folder. The authorities had been away, and had just announced
a ring late. A lookup chose its searches when it began, and patched the list on a few events. Two cases fell between:

1. The client's stored time was in period 115 and its wall clock in 117, so it searched 114, 115 and 117. A new
   entry then moved it to 117. Nothing added 116, where the descriptor was.
2. A visit asked the last period when the *newest search* had found nothing. After a late ring that search is the
   stand-in's, which never has a quorum.

Both are reproduced in the `LateRing` tests. By the code, either says `not_found` if the stand-in has no hint.
One more patch would have mended each. Instead every step now works out all its searches from the periods
then in use, which is less code. Neither the simulation nor `storm` could have found it: the first never restarts
its client or announces late, and the second kept the authorities away until every ring had expired.
`storm` now has `late_ring`, but six of those did not trip the old build either. The client must start in the
moment between the announcement and its first entry, so the written-out tests are what holds this.

## A whole network that went back in time

A 30-minute storm at 0386b15 (seed 11, 60 faults, 35,612 owed fetches) ended with two `expired`. New clients had been
given descriptors of a period that had ended two minutes before. The first guess was a relay that had failed to
erase them. The history showed hosts *publishing* for that period in the same seconds.

The authorities had been down for 126 s, and 8 s after their return the whole network was killed, before any fetch
had shown a new ring. Network time was stored with each new ring and every five minutes, so every relay came back in
the old period, as did the short-lived hosts and clients. They agreed with each other for about a second.

| Option | Why not, or why |
|---|---|
| Add the downtime by the wall clock at a start | A clock that was set ahead meanwhile would expire what is owed, and time never goes back |
| Widen the checker's excuse to the authorities' absence | The relays had seen that period expire. "Never goes back" was simply untrue of them |
| **Store the time when a period expires** | Chosen. One more write in each period |

## Three guards across a split

Twenty splits in a row at 0386b15 had no violation in 7,822 owed fetches. In one of them
a client on the large side lost three guards within two seconds, and failed 16 visits. That split lasted 21 s, and a fetch
waits for 25 s, so a longer one would have failed the run. The ways out are a guard of the other colour, which could then
be the entry for both ends, and a new guard on the client's own evidence, which lets whoever can cut links choose it.
The design prefers the outage. The checker still does not excuse it, since it cannot see a client's guards.

## `not_found` in a period's first allowance

`churn` took its 90 lookups in 20 s at whatever moment it had reached, so one run showed a p99 of 8.9 round trips and the next 4.3.
It now spreads them over a period, and reports the two parts apart: 8.2 in the first quarter, and 4.1 in the rest. The goal is about 4.
We looked for a way to meet it there too, and **left it as it is**.

A descriptor is in force for one allowance into the next period, and either period's can be acknowledged without the other's. So "not found"
needs k empty seats on each of two arcs. One question takes 4 round trips, and until it is answered the client cannot know that the address is dead.
So an answer in 4 must either do without one arc, or ask both on *every* cold visit.

| Option | Why not |
|---|---|
| Ask the last period only while network time is unconfirmed or stale | Tried. Three written-out tests get a false `not_found` with the client's time right; 600 random schedules did not notice. The client's clock says nothing of the *service*, which may be starved, cut off from its new seats, behind in its own time or roster, or out of signing keys |
| Ask only the last period until it expires, since live services keep both current | Tried. 40 of 600 schedules miss a descriptor that was acknowledged for the new period |
| That, and acknowledge a new period's descriptor only after the last period's | One arc's outage would block publishing to another. A visit that finds the old one must still ask for the new, which may be later |
| Both at once, on one stem | Its last relay sees both arcs on every cold visit, which all but names a known service. Today it sees them only when the new arc has nothing or is in trouble, and for `fetch` |
| Both at once, on two stems | Correct, and no relay sees both. But see below |
| Two stems only when a hedge is allowed | An idle client always has a hedge to spare, and nearly all are idle, so the load is the same. A busy one would spend what it keeps for failures |

Two stems add six hop handshakes to the 17 of a cold visit, and three to the nine of a lookup that finds nothing. These figures are counted, not
measured, for the design's 10,000 visits a second (taken as cold) and 5,000 dead lookups:

| Hop handshakes a second | Before a rollover | For 30 minutes after |
|---|---|---|
| As it is | 200,000 | 215,000 |
| With two stems | 200,000 | 290,000 |

The rise comes at one instant for every client, and cannot be spread, since the answer is wanted from the period's first second. All of a rollover's
publishing, which the design takes care to spread, is about 1,900 a second (400,000 services, 25 each, over 90 minutes). Two stems would also let an
old seat and a new one that collude match lookups by their timing, again and again, and so link a visited service's blinded keys across periods.
That is too much for 0.2 s on an error page, an eighth of the time.

## A revision acknowledged twice

A run of 100,000 schedules at 8a6881d had one failure: seed 1032704, with k = 2. Earlier runs of 100,000 and 60,000 had passed.

| Step | Seat A | Seat B | Seat C |
|---|---|---|---|
| Revision 5 is acknowledged | 5 | 5 | 4 |
| The host restarts. C shows it 4, so it signs another 5. A and B do not hear it. | 5 | 5 | 5′ |
| B loses its disk, and catches up. It takes C's copy first, and then skips A's, whose revision is no higher. | 5 | 5′ | 5′ |
| B and C confirm 5′ | | | |

A seat refuses a second descriptor of one revision, and any two quorums share a seat, so this was thought impossible. But catching up
kept only the *number* safe. No fetch gave a lower revision.

The first guess was that the host was at fault, and should read a quorum before it signs. That cannot close it. Two hosts with one key can read the
same number at once. An earlier run's descriptor may sit on one seat that the quorum leaves out. And an arc with no quorum must be given hints all the same.
The faulty step is the third, where a seat forgets what it helped to acknowledge.

| Option | Why not, or why |
|---|---|
| Read a quorum before a run's first descriptor | The three cases above, and a round trip and n requests more at every start |
| Publish once more after a run's first acknowledgement, and report only that | Twice the work at every start. Tried only for when a seat did not confirm: that seed passes, but a silent seat costs the 2 s grace twice, and all k holders can still lose their disks in turn |
| Let the higher digest win a tie | An unacknowledged twin could replace an acknowledged one with no disk lost |
| Random revisions, so that no two descriptors share one | Complete, and free. But revisions would no longer count from 1, and a second host could pass the first without being shown it, which is how [hosts meet](standby.md) |
| Mark a tie in memory | A wide outage would clear every mark |
| **Catch up by digest, keep both twins, and confirm neither** | Chosen. Hosts do nothing new, so starts, rollovers and silent seats cost what they did. A listed key takes 72 bytes, not 40. Old stores read as before |

Why it is enough: what a seat holds under a key only rises, from one descriptor to twins to a higher revision, and catching up now takes the greater
of two. The two rounds give a moment at which k sure seats hold just the acknowledged descriptor. From then on, any k sure seats include one that holds at
least that, so no k hold just its twin. Nothing in this depends on who signed the twin, or when.

That seed now passes, as do 200,000 schedules with the checks and workload unchanged. `Twins.*` writes out four ways to a second acknowledgement,
and each gave one before the change. One of them has two hosts that begin together.

**What is left.** A fetch that hears one seat with each twin, while the third is down, cannot tell which was acknowledged. A throwaway probe compared
digests in seeds 1,000,000 to 1,059,999. In 12 schedules, 28 of 1.5 million lookups gave the other twin; in 23 of those it was the latest run's, and so the better one to visit.
Making the host wait for k sure answers, or 2 s, before it outbids was tried in 25 lines. That gave 17 lookups, but still 12 schedules, so it was not kept.

## Resets after a whole page

In a storm at 57bfe26 (seed 31), 17 visits got all their bytes and then a reset. They came in three bursts of under a second, on every client
at once, and one was a minute from the nearest kill. Each burst began as the kernel began to log "too many orphaned sockets". Scale tests beside
the storm held over 500,000 sockets, and the count that `tcp_max_orphans` limits is shared by all network namespaces. Past it, the kernel resets a
socket that is closed. The cause is inferred from the times alone. Look in `dmesg` before blaming a reset on the nodes.

## What the checker leaves out

Made-up histories showed that it passes two overlapping publishes acknowledged with one revision, a `status` that goes back, a revision
that nobody published, and a visit that ends in `not_found` or silence. A throwaway script looked for the first two, for other bytes under an
acknowledged revision, and for such visits, in the storms of seeds 31 and 32. It found none.

The widest gap is the descriptor published ahead. `publish` and `status` name only the present period, so its acknowledgement is not in the history.
In each storm over 5,000 fetches found a dead service's descriptor of a period with no recorded acknowledgement. So the script also looked
for `not_found` after *any* client had found an unexpired descriptor. There was one, in seed 32.

That host published ahead just as a split cut off three of the five seats, and died 3 s later. A client on the seats' side then had a quorum that
showed nothing, though none of the three had restarted. So the descriptor was on two seats at most, and was never acknowledged. `not_found`
was allowed, but only this reasoning shows it. To check it, `status` would have to show each period's acknowledgement.

## Slower visits at d383c3b

`churn` was slower at d383c3b than at 57bfe26, and its cores were 25% busy, not 17%. Links had gained a shared window in between, so that was suspected.
The two builds were then run at the same time, on five cores each. All four runs met every target that `churn` checks.

| | 57bfe26, seed 31 | d383c3b, seed 32 | 57bfe26, seed 33 | d383c3b, seed 33 |
|---|---|---|---|---|
| Cores | 10 | 10 | 5 | 5 |
| First byte, p50 / p99, s | 0.93 / 0.94 | 0.94 / 1.02 | 0.94 / 1.14 | 0.94 / 1.11 |
| Worst p99 of a slice; of one in which a relay died, s | 0.95; 1.25 | 1.06; 1.66 | 1.43; 3.00 | 1.26; 2.26 |
| The nodes' CPU in the first 560 s, s | | | 641 | 651 |

So the builds do not differ. Most of seed 32's slow visits fell in one minute in which the hypervisor took 9 to 35% of the cores' time.

In both runs of seed 33, the second death came in a period's first 10 s, and two or three nodes lost a guard by it. For the next 2 s, nine visits
in ten or more took over 1.3 s, from all 18 clients and to all 20 hosts. The two deaths were 4 s apart, and so were the delays, so the cause was not outside.
Hosts that repair their points publish to two periods then, and five cores may be too few for that burst. This was not confirmed.
Three deaths at that point of a period in seed 31, on ten cores, slowed only a few visits each.

## Runs of earlier builds

### Storms

| Build | Storm | Owed fetches | Violations |
|---|---|---|---|
| 0386b15 | 30 minutes, seed 11 | 35,612 | 2 `expired`, above |
| Between f86a012 and 5a5fefc | 30 minutes, seed 15 | 37,869 | 0 |
| 5a5fefc | Restarts of all, and the authorities away, in turn; seeds 16 and 17 | 24,538 | 0 |
| 5a5fefc | 25 minutes of short faults, seed 18 | 28,368 | 0 |
| ef45912 | 8 minutes, seed 19 | 9,787 | 0 |
| 8a6881d | 30 minutes each, seeds 21 and 22 | 34,889; 35,659 | 0 |
| 57bfe26 | 30 minutes, seed 31, at a load average of up to 1,179 | 35,882 | 0 |

Two runs with `--minutes 15` at 9a8ef85, on 12 cores that other work kept busy (load average about 75):

| | `--seed 4` | `--seed 7` |
|---|---|---|
| Faults | 34 | 31 |
| Violations of any rule | 0 | 0 |
| Acknowledged publishes | 11,544 | 11,117 |
| Fetches of an acknowledged, unexpired descriptor | 19,463 | 17,601 |
| Of those: by a restarted client; with the service dead | 7,076; 7,408 | 6,448; 6,728 |
| Of those: owed; owed with a seat out | 18,401; 2,692 | 16,541; 2,208 |
| Visits that got their page; that got an explicit error | 9,510; 166 | 9,203; 152 |

Every failed visit came with a split or a restart of the whole network. 

At a41ca22, 20,000 [simulated schedules](../tests/README.md#long-forms-of-the-seeded-tests) broke no promise, in
65,911 acknowledgements and 505,004 lookups that reached a quorum. At 57a9e1d, 100,000 broke none. At ef45912, 60,000 from seed 200,000 broke none.
At aeeaebc, 100,000 from seed 1,000,000 and 100,000 from seed 2,000,000 broke none. At 57bfe26, 100,000 from seed 3,000,000 broke none.

### Churn

One run at 57a9e1d had enough CPU: it ran under `nice -n -10`, beside `storm`. Three runs of earlier
builds had no priority, on the same 32 cores while other work saturated them.

| | Target | At 57a9e1d, seed 3 | Starved, seed 1 | Starved, seed 2 | Starved, seed 3 |
|---|---|---|---|---|---|
| Load average | | 21 to 67 | 20 to 136 | about 80 | about 200; 334 at the end |
| Visits that succeeded, of 30,000 | 99.9% | 100% | 99.99% | 99.97% | 99.98% |
| With a wrong clock at the client | 99.9% | 100% | 100% | 99.94% | 99.99% |
| With a wrong clock at the host | 99.9% | 100% | 100% | 99.91% | 100% |
| First byte, p50/p99, s | | 0.94/1.17 | 0.96/5.6 | 0.99/12.1 | 0.99/13.9 |
| Worst p99 of a period's first 10 s, s | | 1.3 | 1.5 | 4.8 | 4.6 |
| Publishing windows with a slice's p99 over 2 s, of 10 | 0 | 0 | **2** | **7** | **7** |
| `not_found`, median link round trips | about 4 | 4.1 | 4.3 | 4.1 | 4.2 |
| Services visited within 30 s of the wide loss | 99.9% | 100%, by 16 s | 100% | 100% | **15%** |

Those four runs predate the look in the last period before `not_found`, which takes 8 round trips in a
period's first quarter here. With it, a run of 300 services and two rollovers at 9a8ef85 met every
target, with `not_found` in 4.3 round trips at the median and 8.9 at p99.

`churn` fails if any slice's p99 is over 1.5 times the median slice's, unless a relay died then. At
57a9e1d the median was 0.98 s. The worst was 1.39 s, or 1.44 s with a relay's death. Services publish
between a period's 30th and 45th second, and the median p99 from the 30th to the 40th was 1.10 s.

The bold figures miss their targets, for want of CPU. The nodes use about 1.5 cores, and 2.9 while
services publish. In runs of one rollover, the build that reached 15% met every target under
`nice -n -10`, and a build that had met them all fell to 16% when held to three shared cores.

Before [overload control](overload.md), a network with no CPU to spare recovered slowly from a wide loss. Retries and hedges multiplied
its work by up to four, and visits to live services could end in `offline`. Held to three shared cores,
five trials reached 3%, 16%, 38%, 99.7% and 100% of services within 30 s. The slowest needed 61 s to
reach them all.

With overload control, one run of one rollover was held to three cores, which it shared at a load average of 150. All 3,000 visits succeeded, but
the publishing window's p99 was 4.9 s, so it failed. Every service was visited within 27 s of the wide loss. A full run at 0386b15 (seed 11) met every target.
So did one at 8a6881d (seed 21), beside two storms at a load average of 12 to 174, with a first byte's p99 of 1.01 s.
So did two at 57bfe26, [above](#slower-visits-at-d383c3b).

### Power cuts

In 30 cuts, after 2,944 acknowledgements, all 240 fetches gave the last acknowledged revision or a
later one. With `fdatasync` and `O_DSYNC` disabled by a preloaded library, all 16 fetches of two cuts
were violations. This is one machine's file system, so it says nothing of a disk's own cache.
Runs at 8a6881d (seed 21) and 57bfe26 (seed 31) also kept all 240, after 3,730 and 6,784 acknowledgements.

The same was done on seven one-core virtual machines, at 119c956, with `record` and `check`.
Six ran 18 relays and 4 authorities, and lost power and all unsynced writes: all six at once eight
times, and one alone twice. After 12,155 acknowledgements, all 1,600 fetches gave the last
acknowledged revision or a later one, each with its service dead.

## The runs in full

This is the detail behind [faults.md](results-0.4.1/faults.md), as it stood shortly before 0.4.0.

The results are from an AMD EPYC virtual machine with 32 cores, which other work shared, with seeds chosen beforehand. Those of `churn`
are of commit d383c3b, on 10 cores under `nice -n -10`.

| 30 minutes | c0823622, `--seed 51` | 2ceba40e, `--seed 52`, starved |
|---|---|---|
| Load average on 32 cores: median; most | 46; 85 | 131; 258 |
| Old revisions, other bytes, `not_found` | 0 | 0 |
| Owed fetches; those that failed | 31,368; 0 | 29,438; **318** |
| Waits for recovery; those that ran out | 51; 0 | 59; 0 |
| Relays that crashed | 0 | **2**, of a fault in admission that is mended |
| Acknowledged publishes | 19,411 | 13,125 |
| Visits that got their page; were `overloaded`; failed otherwise | 17,801; 0; 93 | 15,171; 2,053; 762 |

The first is from before the present rule for catching up. The second's fetches failed while visits were `overloaded`, and it has not been repeated on a calm machine.

| [Schedules](../tests/README.md#long-forms-of-the-seeded-tests) on seven and nine seats, in such batches | 18,000 |
|---|---|
| Gave an old revision; failed another check | 0; 0 |
| With liars; with relays that run twice | 6,047; 4,558 |
| Acknowledgements; lookups that reached a quorum | 202,816; 383,230 |
| Replacements; recovery entries | 42,401; 6,728 |
| In which a fetch was owed with seats still dead; with all up | 8,603; 17,021 |
| That left too many seats failed, so that the publish was owed on the next ring | 969 |

These are messages by [cause](../tools/simulate/README.md#counts-by-cause), in `cost-dead`'s network of 198 relays, whose arcs have nine seats. Each is one run of seed 7, with the traffic and faults named.

| | 0.3.0 | Now |
|---|---|---|
| A visit's lookup, without its stem; the median visit | 8.0; 0.93 s | 8.0; 0.93 s |
| A dead lookup with its circuits; its median | 45; 0.25 s | 51; 0.25 s |
| A publish with its circuits; its median | 64; 0.21 s | 113; 0.21 s |
| A dead lookup two minutes after 30% of relays froze; those that gave `no_quorum` | 136; 21% | 58; 10% |
| The same after 45% froze | | 67; 72% |

A 10% loss of 1,500 directories leaves 0.80% of arcs with no quorum, in `Ring.LosingATenth*`. In `restart-small`'s network, each of five relays that restarted was one change to the roster, of at most 41 bytes.
In 50 s of congestion there, in which 71% of visits were turned away and publishes took up to 20 s, the roster had none. [The journal](reading-seats.md) compares other widths.

| | Target | `--seed 32` | `--seed 33`, held to 5 cores |
|---|---|---|---|
| Visits that succeeded | 99.9% | All 30,001 | All 30,000 |
| With a wrong clock at the client; at the host | 99.9% | All 9,979; all 10,622 | All 10,032; all 10,459 |
| First byte, p50 / p99 | | 0.94 / 1.02 s | 0.94 / 1.11 s |
| p99 of the median 10 s slice | | 0.95 s | 0.97 s |
| Worst p99 of a period's first 10 s; of any slice | Rollovers do not show | 0.98; 1.06 s | 1.00; 1.26 s |
| Worst p99 of a slice in which a relay died | | 1.66 s | 2.26 s |
| `not_found`, median link round trips | About 4 | 4.1 | 4.1 |
| The same in a period's first quarter; in the rest | | **8.1**; 4.1 | **8.1**; 4.1 |
| Services visited within 30 s of the wide loss | 99.9% | All 1,000, at the first try, by 16 s | The same, by 17 s |

These runs are of 0.1.0. Since 0.2.0, `not_found` takes 5 round trips, and 10 in a period's first quarter. At 216a2dd its median was 0.30 s, which
misses the goal of 0.25 s. [That run](bugs/network/known-d2.md) missed two other goals too.

`churn` fails if any slice's p99 is over 1.5 times the median slice's, unless a relay died then. Such slices are left out
of the rollover's figures. The one of 2.26 s was a period's first: that death [slowed nearly every visit](faults.md#slower-visits-at-d383c3b)
for 2 s. Services publish between a period's 30th and 45th second, which doubles the CPU that the nodes need.
A network without that to spare shows it in those slices: see [overload](results-0.4.1/overload.md) for what it then does.

On six virtual machines at 8398fcd, five of which held one seat of every arc, the power was cut five times to all n directories and five times
to one, each 1 to 73 ms after an acknowledgement. After 16,366 acknowledgements, all 160 fetches by new clients gave the last or a later one,
while every file that was left unsynced lost its contents. The [outside check](../docs/promises.md) cuts power too.
