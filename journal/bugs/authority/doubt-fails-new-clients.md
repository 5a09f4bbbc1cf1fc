# Over a third of the relays fell silent, and none was marked for 10 minutes

**Found by** the model tester who followed leads in the core.

**How it showed.** 13 of 36 relays stopped. A sixth to a third of new clients drew only dead pins, and timed
out.

**Cause.** An authority that misses over a third of the relays doubts its own connection, and wished for no
mark for 10 minutes.

**Fix.** The doubt lasts 20 s if it still hears most relays. A mark needs a quorum of such authorities.

**Considered, and wrong guesses.** Letting an origin add a guard when one colour is silent would let whoever
blocks its guards move it.

**Cost.** If half or more are silent, the wait is still 10 minutes. Authorities cannot tell that from being
cut off together, and marking nearly every relay down would make every origin add guards.

**Test.** `Rules.MissingOverAThirdButHearingMostDelaysMarksBySeconds`. The test of the long doubt now silences
half.
