# Reading a seat through its holders

## The problem

[Plain quorums](wider-quorums.md) left four ways for an arc to stay at `no_quorum` with no more than k−1 seats really gone, and 2.6% of arcs without a quorum after a 10% loss.

| Stall | Cause |
|---|---|
| A third seat dies, or lets nobody copy it, just as two are replaced. The two return | A replaced relay's disk no longer counted |
| On a ring of six, two restart beside two dead | Its quorums shared only two seats, so catching up needed a fifth disk |
| Three seats cannot write | A newcomer needs five to store its generation |
| After an upgrade, two seats were behind and a third is late | See [below](#what-stays-open) |

Three checkers passed all of these. Each asked the relay whether its disk was "once sure", and then applied the code's own condition.

## The checkers came first

They now go by what the test did. A seat has *failed* if its relay is dead, withholds, or was robbed of data and has not been sure since. A restart is no failure, and
nor is a replacement while the newcomer and its predecessor both answer. With few enough failed seats a fetch is owed, in a third of schedules with no authority.
`once_sure` is gone from `status`. The schedules gained liars that refuse copies, and end by restarting about half of the live seats, not one.

They are not wholly independent. They take a seat's history from the roster, which keeps few holders, and count a relay for one seat. On a ring of five or six they owe a newcomer's catching up only with five well.

The two earlier loosenings were examined, and both stay. A visit is held to one liar, which is what it promises. And "k−1 may side with those that lack a revision" must not count
a liar a second time that has been spent at another generation. The check now says that directly.

## The rule

| Option | Result |
|---|---|
| Copy a quorum of the previous membership | On paper. It needs a quorum of every membership since the last sound one, and the earlier ones include relays that were rightly replaced. With b replaced for good, a replaced but back, and two more dead, it stalls where not replacing a would have worked |
| **Count by seat: read each holder back to one that was sure** | Built. A replacement costs nothing while the newcomer answers |
| Replace every dead seat at once, and delete the authorities' test | On paper. A newcomer that dies before catching up would break the chain that a returning relay could have mended |

The roster keeps four earlier holders of each seat, which adds a record only when a seat changes hands a second time. It could not be left to the disks, since a seat
that was away skips generations, and a chain with a gap gives old fetches.

The price is in the bound. Until a newcomer has caught up, its predecessor's lost data or lies count against the same seat. That is still k bad disks of one arc.

What the rule needed besides:

| Detail | Found by |
|---|---|
| Three emptied newcomers with live predecessors must not pass for three intact seats. A disk shows that it is unbroken by the ring's incarnation | Reasoning |
| A relay that has held two seats counts once | Reasoning |
| It counts for its present seat first | About 6 stalls in 5,000 schedules on five seats |
| Of two that it has left, it counts for one that is intact | 1 stall in 35,000, seed 9,014,960 |
| The chain of the seat that it left must end with it | A review. I had let it go on, to cure two of those stalls, and one liar that had moved then hid two seats. The schedules had counted it as two bad ones, and so never made that case |
| A peer that names a membership which cannot be read is one seat out | A review. One liar could stop its arcs after any recovery entry, by inventing one |
| A predecessor that stores a generation must also store its members, or a recovery entry can hide them | The checker, once in 2,500 on five seats. **This was my own fault, and could have given an old fetch** |
| After a recovery entry, k seats that have caught up are enough, where it was a quorum | 1 stall in 2,500 on nine seats |
| A membership leads to the present one only if its own holders' entries were kept | A second review, by reading. Any later holder had passed for a successor, even one seated after a recovery entry had left the first out. With two liars that gave an old fetch. The authorities' rule for replacing seats hid it, and 18,000 schedules had not found it |
| A newcomer is sure only once its disk says so | Reasoning |
| Only a newcomer needs the generation stored. A restarted seat is no worse than one that never stopped | Reasoning. It replaced the exception for a ring's first generation |

A visit may go by seats of a later generation than its roster's. It used to add those to its own generation's, and two replaced seats with two that had missed a revision then gave an old result
with no liar. Thousands of schedules had not found that, and reading did. It now counts one generation.

## One formula for quorums

A write quorum is n − read + k, so 5 of 5, 6 or 7, and 6 of 9. That deleted the narrow rings' rule for catching up, the reply's `sure` flag, the separate bound on their liars, and the
earlier releases' own write quorum.

On six seats only two of these three can hold without a witness: acknowledging with two out, outlasting two old disks, and recovering from two restarts beside two dead.
The last two histories look the same to every live seat. The brief promises fetches, so the first went. **A network with six directories now acknowledges nothing with two down, and one with five with one down.**
Neither could draw its next ring, but nor can such a ring replace those seats if others join meanwhile, which 0.3.0 did. Trusting only a roster that lists one's incarnation would allow that, and would make every restart wait for the authorities. Fetches and visits go on, and such rings now outlast two liars, where they outlasted one or none.

## Seats that cannot write

A repair was built, worked on real processes, and was taken out again. If all n seats answered, a newcomer needed none to store its generation. I argued that an old quorum then
needs k disks that failed to store it and restarted, and called those lost data. A review showed the plain case: five full disks, three replaced, a new revision, and the five restart cut off
with a client. That fetch is old, though no byte was ever lost. Demanding that four store it narrows this to three full disks and two old ones, which is still inside the bound of k−1.
A disk that cannot change looks after a restart like one that was never told, so only a witness could help, and the authorities may be down. An error is better than an old revision.
[The patch](reading-seats-unwritable.patch) has that repair. Full disks were [mended later](bugs/authority/known-a14.md#three-seats-that-cannot-write-in-041), and read-only ones still stall.

## Nine seats

| Seats; read; write | 0.3.0: 5; 3; all | 7; 5; 5 | **9; 6; 6** | Goal |
|---|---|---|---|---|
| Arcs with no fetch after a 10% loss; after 30% (exact, of 1,500 directories) | 0.84%; 16% | 2.5%; 35% | 0.81%; 27% | 0.9% |
| Arcs with no result for a visit, likewise | 0.84%; 16% | 0.26%; 13% | 0.08%; 10% | |
| Messages for a first hint, without its stem | 8.0 | 8.0 | 8.0 | No more |
| For a dead lookup, with its circuits | 45 | 47 | 51 | 57 |
| For a publish, likewise | 64 | 91 | 113 | 128 |
| For a dead lookup, two minutes after 30% froze | 136 | 59 | 58 | 102 |

The middle column's messages are the earlier entry's. The others are one run each of a8af662 and of this change, by [this method](results-0.4.1/faults.md#costs). Two of the 51 are in the stem, which grew as much
for a visit, and so are not the seats' doing. Eight seats would have to give three outages to fetches or to acknowledgements, and could not to both.
Nine cost a quarter more than seven at each rollover. A 30% loss still stops more arcs' fetches than it did in 0.3.0.

The first test of the 10% figure drew 200 losses and gave 0.903%. Neighbouring arcs fail together, so that was too few: 4,000 give 0.80%.

Nine are used once a ring has over 10k members. Up to there a tenth is at most three relays, and at 30 members those share an arc of seven with a chance of 0.86%. The earlier objections
were to small networks, which keep seven, and to a k that is part of the network's id. The network's k is now a least value, and a fetch reports its ring's.

## What stays open

- **An arc that has lost its quorum for good gets none back.** With three of seven silent, the four left share only two with an acknowledgement, and both may be bad. And the three may be cut off, not dead:
  with two bad seats they are a quorum for a client with the old roster. So a repair must give up one of the two bad seats, as [four sure seats](wider-quorums.md) did. Nine seats make it rarer instead.
- **A recovery entry that leaves out three newcomers, which then die.** They were three of the seven that acknowledged, so k seats are out.
- **Two seats behind at an upgrade, and a third late.** The two that are left have both restarted, and look like two old disks beside two that missed the revision. Counting the seats that were
  behind would give an old fetch there. Release 0.3.0 told them apart by farewells. Reading those once more would take its record format, the incarnation listed at the upgrade, and a
  rule used for six hours in a network's life. Not built. The earlier test stood in for this with two replacements, which the new rule cures, so it now migrates a ring.
- A client kept giving a revision that was never acknowledged. [That is mended](bugs/directory/known-a34.md#fetches).

A derived ring now has the top-ups as spare holders, so services are found though every founder has left. Its seats are still the founders', so that nodes at different heights agree on them.

## The long runs

Schedules cost about 60 ms at first, so a million were 17 core-hours. 18,000 [ran on the final rule](results-0.4.1/faults.md#simulated-schedules), and 32,000 just before the review's three changes, with no failure.
They did not find what the review did: their disks fail for 10 s at most.

Seeds 646 and 816, on an earlier release's ring, each failed an owed fetch beside two dead seats. My guess was a recovery entry, and neither had one. Nor did the kind of ring matter. A founder that had been emptied caught up,
said that it was sure, and restarted before its disk had recorded that: 5 ms later in one, and with a failing disk in the other. It was then an emptied disk again, and one intact seat was missing.
Newcomers already waited for that record. Now every seat does whose disk lacks the ring's incarnation.

## What a schedule costs

The profile was flat. The shares are of the time before each change, and the changes were not timed apart.

| Change | Share that it aimed at |
|---|---|
| A free list for each size, in place of malloc and the product's wiping | 27% |
| Relays take up only the service's arc. Their other arcs' requests had never been answered anyway | About 20% |
| A signature that the process has just made is not verified, and a key pair is derived once | 10% |
| A message is copied once, and its time limit is cancelled by its reply | 5% |

Together, on a busy machine, seven seats went from 83 to 44 ms and nine from 112 to 67. A build with `-march=native`, link-time optimisation and a profile gave 40 and 60, for 25 CPU-minutes of compiling, and was dropped.
I had guessed that it would nearly halve the time. A third of its time on nine seats went to reading seats, and fewer searches there brought the ordinary build to 40 and 55.

## Copying past the storage limit

A review noted that any relay which a seat copies could send it self-signed descriptors without end.

| Option | Result |
|---|---|
| Keep to the limit | A full seat could never be sure again |
| Take a new key only from k peers | An acknowledged descriptor may be on one honest disk of a quorum, so this gives old fetches |
| Stop at twice the limit | One liar fills that, and the seat can then copy nobody |
| **That, and a quarter of the limit from each peer** | Built. A peer with more is one seat out, until others have brought the same descriptors |

A liar can still fill a seat up to its limit with no toll, if the seat's catching up lasts long enough. The shares are not stored, so each restart grants them again, up to the doubled limit.

## Seed 2,173,188

It was the test's own fault. The simulated authority put a relay's restart in one entry with a replacement, which the schedule refused as too much damage, again and again.
It had already routed the relay's messages to that process, a copy that was then killed. The live original was never asked. Restarts now get their own entry.

## Smaller choices

A directory that has committed nothing for half the removal delay saves its records again, so that its beats tell of a full disk before it is given a seat.
