# A confirmed visitor was reset though its backend took connections

**Found by** a model tester.

**How it showed.** Two ports led to one backend, which took a connection every 3 s. Of 31 confirmed visitors, the one who came by the second port was reset after 61 s.

**Cause.** Ports, services and loops share one queue of dials, but each kept its own time of the last connection taken. The second port's had never been set.

**Fix.** `DialWindow`, which owns the queue, keeps that time.

**Cost.** One more lock for each connection.

**Test.** `SharedBackend.AConfirmedVisitorWaitsForAsLongAsAnotherPortsAreTaken` served 1,500 of 1,501 without the fix.
