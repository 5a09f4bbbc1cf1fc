# An upgrade in the middle of a vote stalled the roster (open if the entry changes more than the time)

**Found by** the model tester for operators, from a model's reading (a20).

**How it showed.** 0.1.0's authorities were killed between their precommits and the decision, and started as a
later release. No entry came.

**Cause.** They are locked on an entry in format 1, which no later release can build.

**Fix.** The old entry is finished if it changes only the time, as nearly all do on a quiet network. That needs no old rule: it is the signed snapshot with a new height and
time. Reports have a new label, so a value says which release made it, and every authority builds the same entry from it.

**What is left.** An entry with changes. Dropping the lock is unsafe, since two histories look alike. In the first a quorum precommit, and
all are killed. In the second one of them also puts the certificate together and gives it to a relay, which is then cut off, before it is killed too. The
disks are the same, and in the second a new entry at that height is a fork. Finishing it would need each old release's rules for
drafting and its layouts, kept for this alone. A recovery entry that the authorities sign by themselves was weighed too. It would drop an entry that
relays may have followed with no operator's word, and two drafts of one epoch are a fork, so it would need an agreement of its own.

The changelog gives an order that avoids it: stop the authorities just after an entry, when the next is 8 s away. The way out is a recovery entry,
which keeps the descriptors.

**Cost.** The roster stops until then.

**Test.** `test_council.py::test_the_roster_goes_on_after_an_upgrade_in_the_middle_of_a_vote`, and `..._on_a_change`,
which is expected to fail. Their states were recorded from 0.1.0 and 0.2.0, with slowed syncs.
