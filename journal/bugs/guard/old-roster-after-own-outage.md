# After its own outage, a client kept an old roster for up to two minutes

**Found by** a model tester who tried the fixes.

**How it showed.** With 290 relays, clients lost their line for three minutes, while most directories gave way to new ones. Afterwards 16 of 20 had visits
fail, three of them 45 s later. Small networks hid it, since their pauses are short.

**Cause.** Since [known-a25-roster-requests](../circuit/known-a25-roster-requests.md), a failed lookup no longer ends the follower's pause, and nothing else did.

**Fix.** A guard that answers a circuit ends the pause, if no source has answered since all last failed. None of 20 clients then had a visit fail.

**What failed.** Ending it when a failed guard answers a ping. 13 of 30 clients still had their first visits fail, probably because an idle one never
finds its guards failed.

The same tester read that a host's blue follower, left with no guard, still counted as served. The host would then never have asked another relay, however
long its amber guards were gone. It now counts as failing.

**Cost.** At first a blue guard's answer prompted a request to the amber one. [That is mended](colours-share-a-follower.md).

**Test.** `ClientColoursTest.AGuardThatAnswersEndsAClientsPauseInFollowingItAndNoOther`, `Feed.AFollowerWithNoGuardLeftIsNotServed`.
