# A store that opened late passed for an emptied one

**Found by** a model tester.

**How it showed.** Five of seven seats started while their stores were read-only for 5 s, or took 6 s to open. All seven held the descriptor, but `fetch` gave `no_quorum` for good, and a restart did not help.

**Cause.** `DescriptorStore` read its incarnations, arc records and notices only in its constructor, and took a store that was not open for a blank one. Its first commit then wrote the blanks over the true records.

**Fix.** It loads them the first time that the store can be read. Until then it is not `readable`, takes no record, and the directory takes up no seat. Notices that came meanwhile are added to the stored ones. On real processes all five counted again 9 s after the read-only spell, and 7 s after the slow opening.

**Cost.** None. Records that 0.5.0 has already overwritten cannot be had back: such an arc waits for its ring to expire.

**Test.** `LateStores.*`. Both failed without the fix. The tests' store now fails a commit while it cannot be read, as the real one does.
