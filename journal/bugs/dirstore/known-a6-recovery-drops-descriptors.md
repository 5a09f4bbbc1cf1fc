# A recovery entry lost acknowledged descriptors

**Found by** a reading of the recovery rules, and shown on real processes by the model tester for operators.

**How it showed.** A lone authority was restored from its keys and signed a recovery entry. No directory had failed,
but five of a dead host's six descriptors could not be fetched.

**Cause.** The entry dropped every ring, because entries that it leaves out may have marked seats differently.

**Fix.** It keeps the rings, raises every generation, and leaves no seat sure. With no sure seat to copy, the first
to catch up reads k complete disks that are no old copies. Any k of the same five seats include one that took the last
acknowledgement, whatever marks were lost. Those k have also left the old epoch, so no host or client that is still
in it finds a quorum.

The lost entries may have replaced seats too. But a newcomer counts only once k proven seats have answered it, and each
now first stores that it has seen it. Any k disks of seats that are not known to be replaced therefore include one that
knows of the next replacement, if there is one. So a disk does not count if any that was read says that its seat went
to another.

**What was tried.** Keeping the rings for hints only, as was once weighed, would have stopped both fetches and
acknowledgements for six hours. Keeping them with their seats sure is unsafe: a seat that a lost entry marked behind
would be copied as complete. The first version to land read any k disks, which misses a revision if a lost entry
replaced one seat and marked two. The second read every complete seat that was up. It gave an old revision when the
holders were down, and [waited for ever](../authority/recovery-waits-for-damaged-seat.md) for a seat that could not be read. Reading
all five would not do either, since all five may have been replaced.

**An old disk.** Take two histories. In the first, a and b crash, c restarts, and a recovery leaves out nothing. In the second d and e are
marked unawares, and a, b and c acknowledge revision 2. Then a and b crash, c starts from an old copy, and the recovery leaves out the
marks. Every live node is in the same state, and for a while that was taken to show that the old fetch of the second cannot be avoided.
But three seats have crashed in the first, so the brief owes it no fetch, while it forbids the old one. Now a disk counts among the k only if its
seat has been sure since the relay last stopped or lost power. A farewell does not show that, since the recovery can bring back the naming that
an old copy's farewell matches. Failing k such disks, all five are read, which is safe while under k have lost data and [none is a newcomer](replaced-after-recovery-old-fetch.md).

**What is left.** The first history gets an error until a and b return. So does any arc with a dead seat in which three are dead, behind or
restarted. [A replacement that was left out](recovery-stuck-with-five-seats-up.md) must be up too. A seat whose disk could store nothing, and whose process then
crashed, has forgotten the replacements that it saw. A seat that caught up on another branch of a fork is taken at its word.
A recovery that turns time back still drops the rings, since the directories have erased them by the signed time.

**A fresh revision is no cure.** A host could outbid every old revision on the four seats that are up. But if a is dead and b and c may be old copies, then d, e and a may
have been replaced with only a, b and c to witness it. Their three successors may be cut off with a client, which is owed its fetch, and would give it the revision before.
The live seats cannot tell that from two power cuts: `Outages.SuccessorsThatNoLiveDiskKnows*`.

**Cost.** Fetches and acknowledgements pause while the seats catch up. An arc with neither k such disks up nor all five
stays stopped until they return or its ring ends, where a new ring used to mend it. Each replacement costs its seats one write.

**Test.** `test_recovery.py::test_three_empty_disks_wait_for_a_recovery_entry`, `Outages.ARecoveryEntryLosesNoDescriptor`,
`Outages.NorDoesOneThatLeavesOut*`, `Outages.AFetchFailsIfARecovery*`, `Outages.AndIf*`, `*Recoveries.*`. One line of
`Fork.NothingIsAdoptedUntil*` demanded that the rings be gone, and now that they stay.
`Outages.EvenOneWhoseFarewell*` has the old farewell. `Outages.AFetchCanFailAfterARecovery*` shows what is left, and is expected to fail.

**In 0.4.0.** The outage that was left is cured by [quorums that share k seats](../../wider-quorums.md): any five disks will do, whoever lost power or is a newcomer
(`RecoveryEntry.*`). An arc still waits while three of the seats that it had in lost entries are dead.

That wait cannot be ended. Those three and two liars may have acknowledged a revision that no live honest disk has, and the live seats cannot tell that from none. A fetch would then be old.
Nor may a host start afresh: the three may be cut off, and with the liars be a quorum for a client that has not heard of the recovery. Three seats are out, so no fetch is owed.
