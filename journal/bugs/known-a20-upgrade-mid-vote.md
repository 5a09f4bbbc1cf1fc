# Open: an upgrade from 0.1.0 in the middle of a vote stalls the roster

**Found by** the model tester for operators, from a model's reading (a20).

**How it showed.** 0.1.0's authorities were killed between their precommits and the decision, and started as a
later release. No entry came.

**Cause.** They are locked on an entry in format 1, which no later release can build.

**Fix.** None was made. One of them may have put the certificate together and given it to a relay, so dropping
the lock can fork. Finishing the old entry would need 0.1.0's rules for drafting and its state's layout, kept
for this alone. The way out is to start them once more as 0.1.0, or to sign a recovery entry.

**Cost.** The roster stops until then.

**Test.** `test_council.py::test_the_roster_goes_on_after_an_upgrade_from_0_1_0_in_the_middle_of_a_vote`,
which is expected to fail. Its state was recorded from 0.1.0, with slowed syncs.

The roster's format changed again in 0.3.0, and a model tester showed the same stall on an upgrade from 0.2.0.
