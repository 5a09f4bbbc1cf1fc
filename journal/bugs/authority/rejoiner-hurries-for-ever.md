# The roster ran twelve times as fast for an authority that could not rejoin

**Found by** a model tester of the operator's tools.

**How it showed.** Of seven authorities one was down and one had only its key. 48 entries came in 32 s, for as long as the first stayed away. That fills
`history/`, and shortens the time that a snapshot's headers cover.

**Cause.** Entries are hurried for one that has lost its disk, since it can vote after two. But it must also have heard from every other.

**Fix.** They are hurried only while it says that it hears them all.

**Cost.** None.

**Test.** `test_council.py::test_a_wiped_authority_that_cannot_rejoin_neither_drafts_nor_hurries_a_going_roster`.
