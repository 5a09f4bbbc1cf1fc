# One service's readers shut an administrator out of another

**Found by** a model tester.

**How it showed.** Under a cap of 3 Mbit/s, twenty downloads from a public site made every login to the private SSH beside it `busy`.

**Cause.** There was one test of the cap for all services.

**Fix.** Each service has a clock of its own too, which runs at an equal part of half the cap. While it keeps within that it has room until a round takes 750 ms, where the others are busy at 500. At first there was [no such bound](parts-of-cap-only-admit.md).
The part decides only who is let in. Its sessions then take turns with the rest.
The parts add up to half, since overhead may take the other half.

**Cost.** A service that has just used more than its part waits up to a minute to have that room again. On a host with very many services each part is small, and crowds at several can take all the room.

**Test.** `CappedSession.ACrowdAtOneServiceLeavesAnotherItsPart` failed without the fix.
