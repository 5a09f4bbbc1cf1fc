# A client's own outage was reported as the service's

**Found by** the model tester for busy networks.

**How it showed.** With the client's line back just before a visit's 30 s, one or two of 200 said `offline`.

**Cause.** The verdict joined a quorum from after the outage to points that could not be reached during it.
Another path gave `offline` with no quorum at all.

**Fix.** `offline` needs a quorum, and a point counts as out of reach only by a try that began after lookups
started to find one. A point that takes an introduction loses its old "gone".

**Cost.** While no quorum can be had, a dead service is `no_quorum` or `timeout`.

**Test.** `VisitTest.PointsThatFailedInTheClientsOwnOutageDoNotMakeAServiceOffline`, and the two after it.
