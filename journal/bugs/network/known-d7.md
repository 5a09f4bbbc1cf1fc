# The checkers excused some failures

**Found by** reading the checkers (d7).

| Excuse or gap | Now |
|---|---|
| An old fetch after a relay ran twice | Gone with [its bug](../directory/known-a5.md). Only a publish is excused, after a takeover that leaves under k seats proven, which is a known issue |
| `no_recovery` waived for two periods after k disks of an arc were wiped | It covered the authorities too, and now only relays. It stays for them while an arc that loses k seats gets no others |
| `starve` owes no fetch or visit | It stays: every relay has a two-hundredth of a core, and a starved seat counts as out. Old revisions, `not_found` and wrong bytes are judged there |
| No visit is owed within 45 s of a fault | It stays, as the promise's own condition. Such visits are counted, and must end in a listed error in time |
| `never_crashes` not for full disks | No excuse: it judges every run, and storms fill disks. Only `promises` fills none. The manual now says so |
| Each try of a flood has its own 12 s | Only in the tool. The rig's `late` limits all tries together to 12 s, and a calm ledger to 10 s |
| The directory's fuzzer waits 3 s for an answer | It stays, since a seat waits 2 s for its peers |

**Cost.** None.

**Test.** `storm:minute` with the one fault `wipe_arc` passed, in one run. No planted fault shows the narrower waiver.
