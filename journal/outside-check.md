# Checking every promise from outside

## The problem

The unit tests and simulations were written with the code, and share its assumptions. This check is
model-written from the brief and the manual alone. It runs real daemons, and knows only what an
application or an operator can. [Promises](../docs/promises.md) has the rules and the last result.

## Choices

| Question | Chosen | The alternative, and its flaw |
|---|---|---|
| Who drives a run? | Nobody. Each machine works out the same script and the same keys from a seed, and after a power cut finds its place from its own record | A controller would be cut off with the machines, or need a network of its own |
| Which faults happened? | Those in the record: machines ping each other four times a second, and poll each daemon twice | Trusting the plan. A cut that came late would blame the product, and one that never came would excuse it |
| Who fetches? | Half of the fetches are by clients that live 2 s | A lasting client remembers the newest revision, and so hides an old one |
| Whose descriptors? | About half are of services killed for good | A live host repairs what the directories lose |
| Who shares a machine? | Hosts and clients have their own, so no relay has a reason to hold their addresses | On a mixed machine every address is in the roster |
| How is a host overloaded? | It is stopped for 95 ms in every 100 | A flood that swamps a whole core swamps the small test network first |

## A rule that is not put to the test fails

The likeliest way for such a check to be wrong is to pass on nothing. Each rule counts the cases in
which it could have broken, and none is a failure. We were caught out four times:

| What passed on nothing | How we knew | Now |
|---|---|---|
| The flood rules, on fast machines, where the slowed host kept up | The first run on real machines | The host is slower, and only a busy reply counts as a case |
| `reachable` and `recovers`, on visits from before the first fault | A note read "after the faults: 0". Two stalls of a second, on a loaded machine, were taken for cuts, and each excused the next 45 s | They count only if some cases came after the faults |
| The `busy` error of a visit | Honest visitors outbid an unpaid flood: 0 of 514 were told busy | The flood pays. It reaches effort 11, and 1 of 177 was told busy; in the next run, 0 of 226 |
| Refusals by relays, and `overloaded` | They were newer than the check | The scene `starve`, in which about a third of the visits get that error, and the rule `true_errors` |

The search for addresses has its own control: it must find the relays' addresses, which the roster holds.

## What it found

The first run on 23 real machines, at 9d06627, found nothing in 13,427 owed fetches. Two faults came
later, in runs of 24 namespaces on one loaded machine.

**A fetch gave up after a late ring.** 4 of 19,181 owed fetches ended in `no_quorum` after 1.3 to 2.8 s
of their 25. All were by one client that had just started on an old roster, seconds after the
authorities came back and announced a ring late. The last period's descriptor was acknowledged and
unexpired, and other clients were getting it. The lookup missed that period; the `LateRing` tests now
hold the case. It took a new client, a rollover and an outage's end within the same few seconds, which
no test had put together.

**A backend saw an empty stream end cleanly.** It happened once in three runs, 1.3 s after a start.
`strace` showed why: a host asks the kernel whether a backend listens, and if that does not show one it
dials, and it closed that connection in the ordinary way. Here the backend had begun to listen between the
two. One on another machine would have seen it at every look, and could have taken it for a whole, empty
upload. The easy answer was to have the checker ignore a connection with no PROXY line. But a backend
without that line cannot tell, so a look now ends in a reset.

**Introductions were lost as relays died.** On 24 machines at d383c3b, 4 of the 9,935 in `kill` reached a point and
then got nothing for 11.8 s. No machine stalled, and the other two flooders' longest wait was 6.6 s. The flooded host
lost a guard in that scene, and so did both flooders. The tool keeps no time or stage for each introduction, so the cause is a guess
from the protocol: the point had said *accepted*, and the guard then took with it both the join and the registration by which a
refusal would come. The same scene had passed on 30 machines, and in rehearsals with other seeds and no delay. We kept the rule as it is.
That run had two or three cores a machine. Every other rule held, and all 1,182 of the scene's short visits with both ends up
succeeded, since a visit gives such an attempt up and makes another.

Since 8398fcd a client ends an accepted introduction about 2 s after the circuit to its point closes with no greeting.
`IntroducerTest.AnAcceptedIntroductionEndsIfItsPointClosesAndNoGreetingComes` fails without that. The cause is still inferred,
not traced:

| Run | Before the fix | After it |
|---|---|---|
| One machine with starved CPUs, killing the host's guards; two runs each | 2 silent in one run, none in the other | None in either |
| The whole check, with the same seed, checker and flood tool; one run each | 4 silent of 9,935 in `kill` | None of 9,915; the longest wait from a point was 4.2 s |

The second row shows less than it seems to. A seed fixes the victims but not the guards: in the later run all four flooders
lost a guard in `kill`, but the flooded host logged no such loss. We did not run it again to get one.

## The runs

| Commit | Where | Seed, scenes | Owed fetches | Broken |
|---|---|---|---|---|
| 9d06627 | 23 machines | | 13,427 | None, but the flood tested little |
| b39b20b | Namespaces | 1, before `starve` | 19,181 | `fetchable`, 4 times |
| b483eaa | Namespaces | 1, `starve`; and 2 | 3,475; 17,857 | None |
| Just before 7cc0e19 | Namespaces | 1, `flood` | 5,132 | `whole_or_error`, once |
| 7cc0e19 | Namespaces | 3, `flood,no-authorities,mixed` | 19,022 | None |
| 2036e69 | Namespaces | 4 | 17,806 | None |
| 2036e69 | Namespaces | 1, `control` | 4,531 | As planted: `fetchable` 256 times, `never_not_found` 274, `never_older` 9 |
| 8a6881d | Namespaces, on saturated cores | 5 | 15,439 | `busy_not_silent`, by all four flooders in `kill` |
| 8a6881d | Namespaces, on idle cores | 5, `flood,kill` | 6,504 | None |
| 8a6881d | 30 machines | 1 | 21,939 | None |
| d2475dc | Namespaces, on three CPUs | 5, `flood,kill` | | `busy_not_silent`, for 2 of 17,212 introductions; `recovers`, for a few seconds |
| d2475dc | Namespaces, on two CPUs | 5, `flood,kill` | | `recovers`, for a few seconds |
| 57bfe26 | Namespaces, on four CPUs | 2; and 2, `mixed` | 18,669; 15,256 | None. 84 of 256 honest visits in the flood were told `busy` |
| 57bfe26 | Namespaces | 2, `control` | 4,688 | As planted: `fetchable` 153 times, `never_not_found` 161, `never_older` 9 |
| d383c3b | 24 machines | 3, with `mixed` | 30,122 | `busy_not_silent`, for 4 of 19,931 introductions |
| 8398fcd | 24 machines | 3, with `mixed` | 29,417 | None |
| be9ea05 | 24 machines | 1 | 31,673 | None |
| 2b61494 and 71f2cd3 | 24 machines | 2 | 31,919 | `recovers`, for 3 s |

In the saturated run the flood's median wait was 4 to 7.6 s, where it is usually about 0.1 s, and 560
introductions passed the tool's 12 s. The record cannot say whether the relays or the tool were late, or
whether a reply ever came. We kept the rule as it is, and [traced it later](admission.md#where-silent-introductions-died).

## The check on the rig

Its first two whole runs as a [scenario of the rig](rig.md#first-runs) shared a starved machine, and broke five rules. On 24 machines of its own, with no
rule or limit changed, none of those failures came back. What their logs say:

| Broken | What the record shows | Verdict |
|---|---|---|
| `reachable`, `recovers`, and nearly all of `always_told` | The load average was over 200 in the first run's calm start, and rose from 112 to 551 in the second's calm end. There all daemons together got 4 to 24 s of CPU in each 10 | Starvation |
| `busy_not_silent` in `kill` | In the second run the machine became full just then, and the daemons got 15 to 36 s in each 10, against 74 in the first flood, which passed. The host also lost a guard | Probably starvation. To tell, we simulated the scene with 48 seeds. The host lost a guard in 22, no introduction was silent, and all 10,057 honest visits were served |
| The first run's one `late_reset` | The host was frozen from 507 to 517 s, and reset the stream as it woke | The rule is stricter than the promise, which excepts a frozen daemon. We left it so |
| One owed fetch | It ended after 27.5 s in a wave of `mixed`, at a load of 80. Its client said for over 30 s that it could build no circuit, while its other fetches ended slowly | Not traced |

Reading for that last one showed a way in which it could last. A stem pool counts only the stems that finish while it holds them. After eight
failures, a demand that takes each stem unfinished leaves it marked as failing, and building 16 at a time. On real machines a lasting client said so for 5 s at most.

**The second run found a new fault.** A host had just begun to report itself overloaded while visitors are told busy. It judged that by a rate which
fades over 10 s, and a flood of 340 busy replies a second took 65 s to fade. The rule saw only the 3 s between the two floods, since the faults
that followed excused the rest. It now also needs a busy reply in the last 2 s. In one run of `promises:short` on one machine, which passed, the host was
well 1.4 s after the flood. The rule allows a flooded host only about 2 s, where the promise allows 45, so it may yet fail on that margin.

Looking into a slow guard led to [a flood on a thin line](thin-lines.md#a-flood-on-a-thin-line), which this check lacks, and which did break a main promise.

## What it does not show

- Nothing in it can sign a forgery or lie as a relay. [Hostile tests](hostile-tests.md) do that.
- While relays are starved it judges safety and the errors, and owes no fetch or visit. In those 25 s a
  few visits to live services end as `offline` (up to 7%) or `no_quorum` (up to 1%). Once 4 ended as `not_found`:
  the ring had come late, and the last period's descriptor expired before the host had an acknowledgement in the new one.
- Namespaces share one kernel and one clock, and their links have no delay.

## The two runs on 24 machines

This is the detail behind [promises.md](../docs/promises.md), as it stood shortly before 0.4.0.

**Two runs broke none of the five main promises, and put every rule to the test. The second broke `recovers`:** the flooded host's `status`
said that it was overloaded for 65 s after a flood had ended. That is mended. Both runs are of builds before 0.3.0.

**On five starved cores it failed,** at 216a2dd. [That run](bugs/network/known-d2.md) broke no rule on fetches, streams or logs, but during its floods it broke
`busy_not_silent`, `reachable` and `recovers`, and a frozen host reset three streams late. `promises:short` broke `busy_not_silent` and `recovers` there too. Other tests have [known failures](results-0.4.1/faults.md#known-failures).

Each run took 14 minutes on 24 virtual machines with two AMD EPYC cores each: 4 authorities, 48 relays, 9 lasting hosts and 4 lasting
clients. They had 50 ms round trips, cubic and an MTU of 1,500. Traffic went through tunnels that used those cores. The second run's build
also had 71f2cd3, with a least limit of 2 joins in place of 8, and it warmed up for 26 s in place of 45.

| | Commit be9ea05, seed 1 | Commit 2b61494, seed 2 |
|---|---|---|
| Daemons killed, frozen, starved | 60, 78, 48 | The same |
| Disks that went back, were emptied, were damaged | 9, 45, 2 | The same |
| Power cuts; seconds cut off, over all machines | 37; 505 | 37; 492 |
| `fetchable`: owed fetches; of those, with seats out | 31,673; 5,374 | 31,919; 7,018 |
| `never_older`, `never_not_found` | 36,616; 58,554 | 36,643; 60,032 |
| `acknowledgements`, `genuine` | 11,190; 26,240 | 11,350; 26,098 |
| `whole_or_error`: ends of streams; bytes; reset part way | 47,022; 1.9 GB; 343 | 48,015; 2.0 GB; 313 |
| Long streams that came whole through a fault; that were lost with both ends up | 270; 0 | 306; 0 |
| `at_most_once`, `isolated` | 23,440; 22,259 | 23,912; 22,646 |
| `always_told`, `true_errors` | 48,742; 352 | 49,696; 257 |
| `busy_not_silent`: served, told busy, ended by closed circuits in `kill`; the longest wait | 2,953, 16,969, 0; 5.6 s | 2,864, 17,050, 5; 6.1 s |
| `honest_in_a_flood`, all served | 273 | 309 |
| `reachable`, `without_authorities` | 2,245; 1,753 | 2,239; 1,791 |
| `no_addresses` | 100 searches, of 11 MB | The same |
| `never_forks`, `never_crashes` | 496 heights; 65 daemons | 516; 65 |
| `recovers`, in seconds of daemons | 5,031 | 4,966, **of which 3 broke it** |
| Short visits with both ends up that failed, outside `starve` | 2 of 18,654 | 3 of 19,145 |
| The same in `starve`, mostly as `overloaded` | 379 of 887 | 281 of 913 |

Outside `starve`, each scene's median was 0.9 to 1.2 s to the first byte, and its p99 at most 12.8 s.

## A second checker, for 0.4.1

A model tester who wrote none of the code recorded requests to 446d4d96, on real processes and four cores. Its 14 runs took about 100 minutes, and crossed 63 rollovers.
The 458 faults were 80 power losses, 75 kills, 71 emptied folders, 60 pauses, 54 cuts, 54 SIGTERMs, 15 old copies, 11 floods and 38 others. Each of its 46 rules caught a planted violation.

| Rule | Cases | Broken |
|---|---|---|
| An owed fetch succeeds | 8,773 | 0 |
| No fetch is older than one acknowledged | 12,984 | 0 |
| A stream's bytes and ending are right | 16,385 | 0 |
| A request arrives at most once | 16,442 | 0 |
| Each introduction of a flood has one outcome | 14,667 | 0 |
| No relay's log or state has an address | 2,348 | 0 |
| A visit is answered in 10 s, from 45 s after a fault | 4,239 | 0 |
| `reachable` is true | 9,565 | **10** |

Those ten were one episode, which was not repeated. With all authorities dead, a relay lost power for 2.5 s, and visits to one service then timed out for 46 s.
The record shows that the host's other service was served throughout, and that the outage ended only because its guard was killed, which made it rebuild every circuit. So the circuits to that service's points were dead, and it had not been told.
The record has no paths, so that they all crossed that relay is inferred.

A link's keep-alive should have told it within 25 s. But the tester faked the power loss by killing the relay and dropping its FINs, and the kernel's orphaned sockets went on answering keep-alives.
With plain sockets, that rule and a keep-alive every 2 s, the reset came after 107 s. To an idle link such a relay is a frozen one, and the episode fits [that known issue](bugs/intro/frozen-third-hops.md).

It is a weak test of errors. No visit was `overloaded`, and four rules had under ten cases. After seeing hits, the tester also excused 2 `GET`s that were told `busy` but arrived, 9 streams that were slow or whose progress
was not recorded, 4 streams of a frozen host, 3 fetches with over two seats out, a starting standby's publish, and the visits of a node that was emptied while the authorities were dead.
It did not judge publishes during faults, of which 63 of 903 failed or took over 10 s.

## A third checker

Another model tester recorded twelve runs of 30b45787 on three cores, through ten ways in, with over 600 revocations. Four early runs had errors in the harness, and some were starved. In the last two, each of its 68 rules caught a planted violation.
It found [early data that fails at a hand-over](bugs/replica/early-visit-fails-in-restart.md), [an old answer to `publish`](bugs/directory/publish-at-rollover-gives-old-revision.md), [a shared host's false trouble](bugs/directory/shared-host-unhealthy-after-audit.md) and [a false `unconfirmed`](bugs/acl/revoke-waits-for-replaced-standby.md).

It allowed a dead host's error 15 s. After false alarms the tester narrowed three rules: unnamed seats may be out, a host that has lost three guards may draw another, and an early request may fail within 10 s of `network changed`.
It had no liars, full disks, thin lines or overload.

## A fourth checker

A further model tester ran the third one's load five times at 88b7f035 with the fix e0d88453, with about 36,000 visits, and added full disks, a split and nodes of 0.4.0. One of those runs was starved.
A checker of its own judged about 30,000 fetches and 6,400 visits in four more runs, on 27 to 99 relays. Each of its 16 rules caught a planted violation.
It found [a private service that stalls without authorities](bugs/directory/private-stalls-without-authorities.md), [streams that are reset after a rollover](bugs/client/rollover-resets-healthy-streams.md), [a paused drain that loses its streams](bugs/daemon/paused-drain-loses-streams.md), [a false `not_found` in a split](bugs/directory/split-add-not-found.md) and [a replacement that fails without authorities](bugs/daemon/replace-fails-without-authorities.md).
It set aside thirteen fetches that ran about half a second over their 25 s, as its harness's lag.

## An upgrade under load

A third model tester upgraded 0.4.0 to 30b45787 one node at a time: 4 authorities, 24 relays, 3 hosts and 4 clients, with private services, a revocation, the start of `fixes1` and superseded keys.
One later run, to b0e69c44, failed none of 10,070 visits.
In four runs to 30b45787, across 14 rollovers, none of 36,883 visits, 1,333 streams or 2,007 fetches failed. The 48 tests of 0.4.0's guides passed, once one expected the new `NAME.hosts`.
