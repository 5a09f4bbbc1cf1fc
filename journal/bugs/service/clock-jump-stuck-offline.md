# A host stayed offline after its clock jumped

**Found by** the model tester for busy services.

**How it showed.** A host's boot clock jumped six hours, and it read a hello before the next entry. Long after that
entry every visit was `offline`, and the host called itself reachable.

**Cause.** The replay memory's floor was raised by estimated time, and rightly never falls.

**Fix.** `RosterView::oldest_unexpired` goes by signed time. At a seat the estimate still refuses a hello that is
out of its window, which passes with the jump, but only signed time raises the floor. Signed time can stand still
for days, so when the memory's tables run out a hello now shares one with a later period. Before, it was kept for
good.

**Considered, and wrong guesses.** Lowering the floor when time falls would let forgotten hellos be replayed under
the same key.

**Cost.** While the authorities are down no hello is forgotten, so a busy point's key is replaced sooner.

**Test.** `ReplayedHello.OneThatIsReadWhileTheBootClockIsAheadShutsNoLaterOneOut`,
`HelloMemory.WhatCameWhileSignedTimeStoodStillIsForgottenAfterwards`.
