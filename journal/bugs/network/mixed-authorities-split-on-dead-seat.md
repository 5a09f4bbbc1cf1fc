# Authorities of two releases replaced no dead seat beside a full one

**Found by** a model tester, on real processes. It is a regression from [the look at the heirs](../directory/full-seats-swapped-for-unsure-ones.md).

**How it showed.** Of eight directories one was dead and one full, and two of four authorities ran 0.4.0. Six arcs kept the dead seat, though their spare could store.

**Cause.** On one arc the heir was full, so the new authorities wished to replace the seats of the other arcs. Those of 0.4.0 wished to remove the member. Only equal wishes add up, so neither had three.
Every other rule of the plan that holds a seat back could split them in the same way.

**Fix.** The plan waits for `fixes1`, which only a quorum of new authorities starts unasked. Until then an authority makes 0.4.0's wishes, and leaves out only those that would swap a full member where no candidate can store.

The other differences between the releases' wishes were read, and stall nothing:

| Difference | Why it is harmless |
|---|---|
| A full seat's delay outlasts a broken connection, and begins before it is a member | The same wish, only sooner |
| A renewal with two addresses is first wished for only whole | For 15 s |
| The next ring waits for directories that have not been heard | For 20 s at most |
| A ring may be founded on directories that are down | One wish more, and only after the start |
| The unasked motion for the start | One wish more |

**What was tried.** A trial ran the rules on 1,260 cases: 8 to 14 directories, one to five of them full, and up to two dead. It compared the worst arc under mixed authorities with that under a model of 0.4.0's alone.

| Cure | Result |
|---|---|
| Exactly 0.4.0's wishes | On real processes two full directories of eight took turns, with an entry every second, as they do with 0.4.0 |
| Less the futile ones (kept) | Fewer storing or sure seats in no case, and more sure ones in 66. Rings that never came to rest fell from 605 to 489 |
| Wish for both forms | Not built. If both are granted, the second finds nothing to do and tops the ring up, which brings back the member that was just removed |

**Cost.** Until its start, an upgraded network keeps most of 0.4.0's faults with full heirs. After the start, an authority that still runs 0.4.0 can differ from the others beside a full disk, and then counts as down for that repair. The changelog says to upgrade it first.

**Test.** `MixedAuthorities.*`, in which one of three reports follows a model of 0.4.0. The tester's script passes with two authorities of 0.4.0, and with one while a new one is down.
