# A recovery entry lost acknowledged descriptors

**Found by** a reading of the recovery rules, and shown on real processes by the model tester for operators.

**How it showed.** A lone authority was restored from its keys and signed a recovery entry. No directory had failed,
but five of a dead host's six descriptors could not be fetched.

**Cause.** The entry dropped every ring, because entries that it leaves out may have marked seats differently.

**Fix.** It keeps the rings, raises every generation, and leaves no seat sure. With no sure seat to copy, the first
to catch up reads every complete seat that is up, and k at least. Any k of the same five seats include one that took
the last acknowledgement, whatever marks were lost. Those k have also left the old epoch, so no host or client that
is still in it finds a quorum.

**What was tried.** Keeping the rings for hints only, as was once weighed, would have stopped both fetches and
acknowledgements for six hours. Keeping them with their seats sure is unsafe: a seat that a lost entry marked behind
would be copied as complete. The first version to land read any k disks, which misses a revision if a lost entry
replaced one seat and marked two.

**What is left.** If the lost entries also replaced seats, or a disk was lost as well, and every complete seat that
has the last revision is down, a fetch can be old. It takes a fork, or a recovery that does not go on from the
newest head. Dropping the rings gave an error there, unless someone replayed a descriptor.
`Outages.AFetchCanBeOldIfARecovery*` shows it. A recovery that turns time back still drops the rings, since the
directories have erased them by the signed time.

**Cost.** Fetches and acknowledgements pause while the seats catch up. An arc with fewer than k complete seats up
stays stopped until they return or its ring ends, where a new ring used to mend it.

**Test.** `test_recovery.py::test_three_empty_disks_wait_for_a_recovery_entry`,
`Outages.ARecoveryEntryLosesNoDescriptor`, `Outages.NorDoesOneThatLeavesOut*`. One line of
`Fork.NothingIsAdoptedUntil*` demanded that the rings be gone, and now that they stay.
