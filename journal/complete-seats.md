# Complete seats: knowing whom a write has missed

## The problem

An independent check of release 0.1.0 on real processes broke the directory's first two promises. With
seats A to E, and the service dead after its publish:

| Schedule | 0.1.0 gave |
|---|---|
| D and E are down. A, B and C acknowledge. A and B die; D and E return | `no_quorum` until it expired |
| All five hold it. Two die, and a third restarts | The same |
| Everything restarts; one seat stays dead, or two | The descriptor after 310 s; never |
| D and E miss a revision. A and B go back to old disks. C is frozen | The old revision |
| A publish reaches two seats and its host dies. Restored, it has that revision acknowledged by the rest | Other bytes |
| A new client fetches just after a rollover | The last period's descriptor |
| A seat is paused, its copy helps to acknowledge, and the original wakes | The old revision |

[The first design](directory-quorums.md) acknowledged on any k seats. Nobody knew which, so a restarted
seat had to copy k sure ones. That is too much to ask, and the escape from it, leaving out one long-absent
seat, was unsafe. Our own checks had passed because they counted a seat that is up but unsure as crashed:
they excused exactly the failure. Each row is now a test in `test_seats.py`, and each fails on 0.1.0 as above.

The cure is Kafka's: record with a consensus service which replicas a write may have missed, and let a write
reach all the others. We have such a service in the authorities. Twelve rules for that had passed on a model
of one key and one publisher. Release 0.4.0 [replaced them](wider-quorums.md). This
entry is about where the code had to go further, or differs.

## The second rounds are gone

The rules kept a second round in publishing and in catching up, to see that no seat had restarted since the
first. But a restarted seat now counts only once the roster names it, and a naming raises the generation.

- *Publishing.* A stores and answers at generation g, loses its disk, and copies B at g+1. An acknowledgement
  at g needs B's answer at g, which was before the copy. So the copy has the descriptor.
- *Catching up.* All the disks that a seat reads were named no later than its generation, and an unsure one has
  been so since. So they were in that state at one moment, which is what asking twice was to show.

With both rounds off, the model had no unsafe state in 2,000,000 schedules at each of k = 2 and k = 3. A rule that
no test can miss cannot be kept honestly, so they went. Both races that they were for are still written out in
`races_test.cpp`, and pass. **A publish is 5 requests, down from 10.** The planted fault "the second round ignores a
restart" became two: an acknowledgement counts an answer of another generation, and a naming leaves the generation.

## A generation is a height

A counter for each arc would make a naming rewrite and hash every ring, at every node: hundreds of times in one entry
after a wide restart. Instead a generation is the greatest of a few heights that the roster has anyway. A naming
changes one field of one relay, nothing can overflow, and a ring that a recovery entry draws again has generations
of its own. Only seats that have ever been anything but a complete founder are stored, in 13 bytes each.

## Who asks for a mark

The service is the one that sees a seat fail, but it is anonymous. These were weighed on paper:

| Option | Fault |
|---|---|
| Seats ask whenever the roster has a relay down | Marks with no write. An arc that could recover from any three disks then needs three particular ones. It misses a seat that is up and refuses |
| Seats ask on the service's word | Anyone can keep two seats of every arc behind, and the roster busy |
| Seats try the silent one themselves, and ask if it fails them | A seat that answers its peers but no service blocks its arc for good |
| **The same, and a peer's word that it took the descriptor counts** | Chosen |

One peer's word is enough. With k needed, a seat could answer two peers and refuse two, and be neither vouched for nor
marked. A lying seat can so speak for one that the service could not reach, but one lying seat could already give an
emptied one nothing.

A seat that is marked could rejoin at once and refuse again, so the authorities make it wait, from 3 s and doubling. In
`Outages.ASeatThatKeepsRejoining*` it holds up at most 8 of 300 publications. Namings are paced too, but only up to 16 s,
since a fetch may be waiting for one.

## Twins

Two descriptors of one revision were kept side by side, and a fetch gave the one that most seats showed. With D and E
behind, the wrong one is a majority of C, D and E. None of these was built:

| Option | Fault |
|---|---|
| The higher digest wins | The twin that nobody saw beats the acknowledged one half of the time |
| Random revisions, so that there are no twins | The same, under another number: visits go to a dead host's points |
| The host reads before it signs | It cannot read the seats that are behind |
| A fetch waits for k equal answers | Fails an owed fetch when neither twin was acknowledged |
| Believe the seats that are complete | Two old disks and one good one, after a wide outage, cannot tell which they are |

What is missing is *when* a seat vouched, which is a ballot in Paxos and a term in Raft. Within a generation marks only
shrink the set that must acknowledge, so the generation and the number of seats behind order those sets with no new state in
the roster. A seat stores the term with a descriptor that it vouches for. Once one twin is acknowledged in a term, every seat that
may vouch in that term or later holds it. So the later term wins, in any order of copying, and the code that kept two went.
The price is 10 bytes a record, and one more Put to each seat after a mark.

## A new client's period

A new client has the time of the newest entry, up to 10 s old. Looking in the next period whenever it *might* have begun gives
that period early. Waiting until the doubt ends costs 10 s, and the wall clock may be wrong. But the directories follow the roster
as it comes, so each answer now says whether its period is over. It costs one byte and no wait.

## State from 0.1.0

Its acknowledgements were on any k seats. Any k founders' disks include one of those, so founders become complete. Later seats may
never have caught up, and become joining, unless that leaves the arc fewer than k. For those rings, until they expire, a
disk that is lost during the upgrade can hide a revision that only k seats held. Its records get the earliest term.

## Testing the rules

The simulation used to switch a rule off by forging messages. That needs a second, inverted copy of each rule, and could not reach
most of the new ones. `scripts/plant` instead changes one line of the real source, and relinks the test. The simulation also gained the
authorities' real rules, a second host, relays that run twice, arcs of several pages, rings that are announced during the storm, and
seats that stay dead while a fetch is owed.

Of 47 planted faults, three survived at first:

| Fault | Why | Now |
|---|---|---|
| Fewer than k seats stay complete | A publisher wants k words anyway, so it only strands the arc, and the checker excused a stranded arc | Checked in every entry |
| A source's last page speaks for all | Needs a source that becomes sure between two pages | Written out |
| A fetch ignores terms | Complete seats are asked first, and all answers took equally long | Each seat is slowest in turn |

Schedules of the first 300 that broke a promise, for some of the others:

| Left out | Broke | Left out | Broke |
|---|---|---|---|
| New seats begin joining | 8 | Every required seat acknowledges | 259 |
| A rejoin raises the generation | 25 | The same, but for one | 211 |
| A naming raises the generation | 15 | Joining seats are required | 15 |
| Publishing matches the generation | 2 | A new seat tells k proven ones | 4 |
| Fetching matches the generation | 0 | A seat is sure for one naming | 3 |
| A seat waits to be named | 23 | A disk answers only while named | 2 |
| The source is complete | 13 | Marks outlast a naming | 4 |
| k disks, not k−1 | 62 | A lift names its generation | 0 |
| One disk was once sure | 7 | An acknowledgement needs the term | 10 |

Those at 0 are caught by written-out schedules. Matching the generation in publishing is what replaced the second round, and 2 in
300 was too thin for that. A step that loses the first answer's disk in mid-publish made it 15 in 100.

The random schedules found no unsafe state in the rules, and two faults in recovering. One was in the
publisher, in 8 of the first 8,000: after a fight with another host it kept its long pauses, so `publish` could fail a minute after the
rival had died. Asking for a revision now ends them.

The other, once in 20,000, was in rule 7. Two seats asked for the third's mark, and then one died and one restarted. Their
requests were good for 4 s, so the mark was made, and the arc was left one live complete disk where it needed two. The model
had sampled requests at one instant. A request now ends with its channel. A mark that is being agreed as its askers die
can still do this, which is the first limit in `docs/promises.md`.

## The strict checker

It now owes a fetch 30 s after the last fault, sure or not, if k seats are up and the marks say that they can recover. To see it fail on
real processes, a build that would not copy a single sure seat was run through the first row. It **passed**: the storm brought the
dead seats back after 45 s, and a fetch that began at 30 s was still trying then. With 65 s it failed 87 fetches.

The first 30-minute storm had the shorter faults, and a machine with a median load of 139 on 32 cores. It broke no rule of the directory in
29,204 owed fetches. 1,134 of 38,106 fetches of an acknowledged descriptor failed, all unowed, and nearly all while k seats were dead,
frozen or emptied. It failed `never_crashes`, by a flaw of its own: it started a client with no state on a disk that it had filled.

The second, with 65 s, **failed 22 of 35,265 owed fetches**, and had the same flaw. All 22 began in one stretch of 7 s, with the authorities
dead, and were for a period that expired 6 to 13 s later. Other work had taken the load to 320: just before, as few as 2 of the 24 relays
answered `status` within 2 s throughout a 10 s slice, and fetches then took 16 s at the median. The same fault had passed three times earlier, and a replay of it after the restart that it had followed passed again at a load of 165. That points to
starvation and not to the rules, but it is not proof, and the checker was not changed to excuse it.
The same seed then passed at 2b61494 with a median load of 18: none of 38,469 owed fetches failed. The two earlier runs were:

| 30 minutes | `--seed 41`, with 45 s in place of 65 | `--seed 42`, at ad96bf3 |
|---|---|---|
| Load average: median; highest | 139; 301 | 84; 1,130 |
| Faults, of all 24 kinds | 55 | 55 |
| Old revisions, other bytes, `not_found`, arcs that did not recover | 0 | 0 |
| Owed fetches that failed | 0 | **22** |
| Acknowledged publishes | 11,726 | 17,975 |
| Fetches of an acknowledged, unexpired descriptor | 38,106 | 40,183 |
| Of those: by a restarted client; with the service dead | 17,014; 12,259 | 17,700; 14,017 |
| Of those: owed; owed with a seat out | 29,204; 12,755 | 35,265; 14,782 |
| Visits that got their page; that did not | 17,560; 372 | 17,692; 232 |

The 22 began within 7 s of each other, and 6 to 13 s before their descriptors expired. The machine was then so
overloaded that a fetch's median was 16 s, and the rig itself fell up to 10 s behind. Both runs also broke `never_crashes`, since the rig then started clients with no
state on a disk that it had filled.

## Costs

In the whole-network simulation with 3,000 relays (`scenarios/seats.toml`), which [the fault tests](results-0.4.1/faults.md#costs) give
in full, the wait for a mark is what a publish pays, and an idle client hardly notices: a mark is 4 bytes in an entry. A run
with 15% of the relays frozen was added since 3% left only 15 publishes with two silent seats.

## What is left

- While the authorities are down, one silent or restarted seat blocks its arcs' acknowledgements. 0.1.0 went on.
- A publication that waits for a mark repeats its Puts when that entry comes, and so shows its seats when the host got it. One that
  is acknowledged waits a random time.
- If k of an arc's seats are dead, nobody can ask for marks, so none is replaced until some return or the ring expires.
- The simulation has no lying seat, and no derived rings but in written-out schedules.
