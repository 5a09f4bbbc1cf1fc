# A service with no working point waited for a relay that was marked down

A model tester found it by reading. It has been seen only in a unit test.

**How it showed.** All three relays of a service's points died, and one was marked down. Behind a strained guard the service had a point again after 102 s, and behind a calm one after 2 s.

**Cause.** A point [waits 100 s for its relay](../directory/collapse-small.md) if another is not failing. Under strain, failed dials are not held against a relay, so dead points do not count as failing.

**Tried, and not kept.** Ending the wait once each other point has had a failed dial, or is not heard. That mends the test, but in a full network dials fail at live relays too, and each new point needs a descriptor.
On six seeds of `collapse-small`, the visits that were told `offline` went from 7 to 20, and the worst seed served 96.9% in place of 98.6.

**Fix.** The wait ends once the service has had no registered point for 10 s. That goes by the harm, and not by dials.

**Cost.** None that shows. Four seeds of `collapse-small` served 6,481 visits with it and 6,536 without, and each was better on two.

**Test.** `PointSetTest.UnderStrainAServiceWithNoPointDoesNotWaitLongForARelay`.
