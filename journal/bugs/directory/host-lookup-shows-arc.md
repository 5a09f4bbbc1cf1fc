# A host's own lookup showed one middle its arc

**Found by** a reading of a plan to publish through one stem, which was turned down for the same reason.

**Cause.** A host looks each service up as it starts, to learn of other instances, and did that as a client does: through one stem. Its last relay saw four or five seats, which name the arc,
and the vanguard before it. So one middle could tie a service whose address it knew to a vanguard. Publishing had always avoided that, and it then takes a middle and a seat together.

| Option | Stems for the lookup and seven copies |
|---|---|
| As it was | 8 |
| A stem for each seat that is asked | 11 or 12 |
| Asking only one seat | 8, but one seat that lags could hide another instance, or a revocation |
| **A stem for each seat, which the publication takes over** | 7 |

**Fix.** `SeatCouriers` does the last. The middle sees two requests to one directory, where it saw one.

**Test.** `HostCouriers.NoMiddleSeesTwoSeatsOfAServiceThatStarts` watches every courier of a simulated host. Before the fix, one was asked for four seats.
