# A dead guard was dialled without a pause

**Found by** a model, in the simulation, while counting a host's dials for another test.

**How it showed.** A host's second guard was dead, and visitors filled its first. It dialled the dead one up to 819 times in a minute. So visitors could put a signal on the way to that address.

**Cause.** A probe that fails while any other link shows a queue is repeated, since the queue may be why. It was repeated at once, and a refusal takes one round trip.

**Fix.** A guard that has already failed keeps its usual pauses. One that has not is dialled again after 250 ms.

**Test.** `DownGuards.AreNotDialledWithoutPauseWhileAnotherLinkHasAQueue`.
