# A guard's death reset the streams of a host with thousands of services

**Found by** a model tester.

**How it showed.** With 4,000 services on a 2 Mbit/s uplink, the death of one guard reset 6 of 40 streams.

**Cause.** Every service waited for its first point in one first-come line, which took longer than the 45 s in which a session must resume.

**Fix.** The line has ranks: services with open streams, then those lately visited, then the rest.

**Cost.** Idle services wait behind those in use, and can still be `offline` meanwhile: 9 of 45 visits in the first 45 s of that case.
So one who has an address can tell, at a guard's death, whether that service was in use. No order hides that and keeps the streams, where the line cannot bring all back in time. A visitor cannot cause the death, and learns nothing of the guard.

**Test.** `PointSetTest.ServicesWithStreamsAreMendedFirstAndThenThoseLatelyVisited`
For what is left, `PointSetTest.TheIdleServicesOfALargeStrainedHostCanBeGoneAfterACut` is expected to fail.
