# Quorums that share k seats

## The problem

Two quorums of three in five seats may share just one. [Complete seats](complete-seats.md) made that one seat trustworthy after a crash, with
marks, namings, farewells and memos. Nothing could make it trustworthy if it lied or ran twice. Twelve known issues were in the directory, most with an
argument that no rule could cure them, and each such argument assumed five seats. The marks also fed collapses: in a congested network, up to 40 healthy seats
changed marks every 10 s, and every client downloaded that.

## The candidates

The real code takes any width, with a quorum of all but k−1. So each ran through the same random schedules, with liars, copies, old and
empty disks, old rosters, replacements and recovery entries.

| Seats; quorum; a newcomer copies | 0.3.0 | **7; 5; 5** | 9; 6; 6 | 7; 5; four sure seats |
|---|---|---|---|---|
| Liars or copies survived | 0 | 2 | 2 | 1 |
| Seats that may be out | 2 | 2 | 3 | 2, and 3 are repaired |
| Of 3,000 schedules: failed a check | | 0 | 0 | 17, and 20 without its second rule |
| Left an arc with no quorum | | 316 | 295 | 282 |
| Arcs left with no fetch by a 10% loss; by 30% (binomial) | 0.86%; 16% | 2.6%; 35% | 0.83%; 27% | 0.27%; 13% |
| Arcs left with no result for a visit, likewise | 0.86%; 16% | 0.27%; 13% | 0.09%; 10% | 0.27%; 13% |
| Messages for a first hint, without its stem | 8.0 | 8.0 | 8.0 | As 7; 5; 5 |
| For a dead lookup, likewise; with its circuits | 12.1; 45 | 14.0; 47 | 16.0; 49 | |
| For a publish, with its circuits | 66 | 91 | 115 | |
| Unrelated directories needed | 5 | 7 | 9 | 7 |

Messages are from one run each of `cost-dead`'s network, with visits or publishes in place of its traffic. The medians were the same in every column: 0.93 s for a visit,
0.25 s for a dead lookup, and 0.21 s for a publish.

Two minutes after 30% of relays froze, the average dead lookup cost 221 messages in 0.3.0. It cost 112 once lookups left out seats that are down, and 59 once a visit
stopped repeating a lookup that the roster shows to be hopeless. A calm one costs 47.

**Nine seats** meet every goal for cost, and the one for a 10% loss. I had guessed on paper that their dead lookup would cost 1.5 times as much, forgetting that
questions in reserve share a cell. They lost for other reasons. A network of 16 relays has eight directories. "Once k acknowledge" would need a k of 4, which
is part of each network's id. And publishing and storage grow by three quarters, in every period, to help `fetch` after a rare loss. Visits do not need it.

**Four sure seats** would repair an arc that loses three at once. A seat that is sure has no old disk, so four outlast one liar. But then only four disks store the
new generation. Three replaced seats that are alive, and two old disks, make a quorum again for a client with the old roster. To close that, a seat that restarts
beside another unsure one must wait for the authorities, which brings back an outage. With that rule too, two liars give an old fetch
(`Liars.NorCanTwoANewcomer`). [The patch](wider-quorums-four-sure.patch) has both rules.

**So the trade is this.** After a 10% loss within a minute, 2.6% of arcs can neither fetch nor acknowledge until a seat returns or the ring ends, against 0.86%.
Visits gain. In a network of 16 relays, a ring outlasts the loss of three directories, one after another, against five.

## What plain quorums needed

| Rule | Why |
|---|---|
| A visit takes four answers, and a fetch five | Four outlast one liar. A fetch needs five for the brief's wording, in which any k seats may acknowledge |
| Leases | Without namings, [the two old races](directory-quorums.md) are back: a seat answers, loses its disk, and catches up from those not yet reached. A second round closes them, at 12 requests for a publish in place of 7. A pause of 3 s at each start makes it needless unless answers are slow. That assumes that clocks keep their rate within a tenth. Passing on who has restarted needs no clock, but lets a liar void others' answers, and was dropped on paper |
| An emptied founder counts as a disk, if k others were once sure | Calling it a newcomer is simpler, but three emptied disks would then end an arc, as would one beside two dead seats. 0.3.0 got over both |
| A seat takes no generation from its peers | One liar could name a huge one. It is enough that those who stored a later one refuse to be copied |
| Seats say where they are sure | Replacing a dead seat with no quorum left to copy would end an arc that its return could have mended |
| The tie is part of the revision | With two seats dead, a fetch may see an acknowledged descriptor twice and its twin three times, once from a liar. Counting cannot decide, and a hidden order would give "that revision with other bytes". So revisions no longer rise by one. Two twins draw the same digits once in 900 million |
| A ring is as wide as its families allow | Test networks, and those that earlier releases stored, have six directories. A narrow ring still outlasts k−1 old disks, by reading five disks or three sure seats |
| An earlier release's ring acknowledges with all five | Every seat restarts in an upgrade. If three could acknowledge, all five disks would have to be read, and one operator who is late would stop five arcs' fetches |

`wire::Precedence` is the one place that orders descriptors, so a key's generation can go before the revision. A Put still needs a higher count, so hosts that
merge one descriptor are always shown each other's.

## What went

Marks and *proven*, requests for them and their pacing, forwarding, terms, namings, farewells, memos and commit stamps. `src/` lost 1,960 lines and gained 1,130, and the
protocol page went from 4,000 words to 3,200. A restart is one change of 41 bytes, and raises no generation.

Incarnations stayed, though quorums no longer wait for the roster to name one. They tell relays to probe a neighbour whose machine was reset. They also tell a founder
that crashed before it heard of its ring from one that was emptied, which nothing on a disk can.

## What is worse

[A later change](reading-seats.md) cured the second and fourth, took nine seats for large rings, and explains the seed below.

- An arc with three seats that cannot write is [no longer repaired](bugs/authority/known-a14.md).
- On a ring of five or six, restarts beside dead seats can stop an arc until one returns. They look just like old disks, which only marks could tell apart, and an error is better than an old revision.
- In an upgrade, an arc with two seats behind needs all three others.
- If a third seat fails just as two are replaced, the return of those two does not help. The likely cure, not built, is to let a newcomer copy a quorum of the membership before.
- A former newcomer that is emptied needs five others, so it waits if two are dead.
- A relay that restarts is out for 3 s, where a farewell or memo brought it back at once.
- A publish whose answers take over 2.7 s asks up to seven seats again.

## The schedules

[The long run](results-0.4.1/faults.md#simulated-schedules) gave no old revision, but stopped at a quarter of the million that was planned. In its seed 2,173,188 a seat was not sure 30 s after the faults.
That is not explained.

The first 64,000 had 48 failures, and both causes were in the checker. It held visits to the bound for fetches, with two liars. And it demanded that at most k−1 honest seats
lack a revision at *any* generation. But a newcomer that lies can acknowledge without having told anyone of its generation, which leaves one more seat at the old one.
That is still no quorum. It does mean that a liar counts against its arc's bound even after it has been replaced.

The rig ran only on a starved machine, at loads of 130 to 210. `storm` broke `seats_recover` once, and `churn` broke no rule but served only 71% of visits. Both need a calm run.

Each rule is left out in turn in `tests/planted/directory.toml`. One such fault survived at first, because its written-out schedule restarted the source, and so met another rule.
