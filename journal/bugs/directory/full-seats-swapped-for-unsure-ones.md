# Full seats were swapped for full heirs, which never became sure

**Found by** a model tester, on real processes. It is a regression from [sealing by label](../authority/known-a14.md#three-seats-that-cannot-write-in-041).

**How it showed.** With four of eight directories' disks full, the authorities replaced full seats by full heirs. Two crashes then failed every fetch, where 0.4.0 failed none.

**Cause.** A full seat still serves fetches, but a full newcomer cannot copy, and never counts. `SeatRepair` asked only whether a newcomer would find a quorum.
And a directory learned that its disk was full only when it was sent something.

**Fix.** The authorities plan a ring's replacements together, and [look at the heirs](../../../docs/protocol/authority.md#replacing-seats). That replaces the order of ids and the shortest tenure.
An idle directory tries its store every half removal delay. Entries mean what they did, so 0.4.0 still reads them. The plan [waits for `fixes1`](../network/mixed-authorities-split-on-dead-seat.md).

**What was tried.** A trial ran the authorities' rules on 10,080 cases: 8 to 16 directories, one to six of them full, and up to two dead. It compared the worst arc with that under the earlier rules.

| Rule | Result |
|---|---|
| Remove past at most one full heir | In a smaller trial, four full ones of twelve blocked each other, which the earlier rules had mended |
| Also remove if all the failed can go (kept) | More sure seats in 2,525 cases, and fewer in none. Rings that never came to rest fell from 2,157 to none |
| For an arc with no write quorum, also mark the full heirs down, so that the entry passes over them | Four full in a row of nine then left five storing seats on every arc. But in seven cases of eight an arc fell from seven sure seats to five, so one crash would stop its fetches. A mark also takes a working relay out of use |

**Cost.** In 297 of those cases an arc stays without a write quorum, where the earlier rules bought one with sure seats; 26 gain one. All 297 have at least four full directories, and fewer than seven that work.
An entry cannot name its heir, and a relieved member is next in line again. A directory commits about twice a minute while idle. An heir whose disk fills in the last 35 s before the entry can still get the seat.

**Test.** `FullDirectories.*`, `FullDisks.OneThatIsSentNothing*` and `test_seats.py::test_full_seats_are_not_swapped_for_a_full_spare`. `FullDirectories.FourInARowOfNine*` is expected to fail.
