# One open stream kept a host reachable after its keys had run out

**Found by** a model tester.

**How it showed.** 145 s after a host's signing keys ended, with periods of 40 s, a visitor with a stream open was still served, on new connections too. Others got `not_found`.

**Cause.** The session's check ended it only on a descriptor that did not list its instance. A quorum that had nothing was taken for silence, and silence renewed the word.

**Fix.** Once the session's descriptor has expired, `not_found` ends it. Before that it does not: a starting host may have reached only one seat.

**Cost.** A live host that cannot publish at all, from half a period before a rollover until an allowance after, loses its streams.
[A long drain](../acl/long-drain-reset-at-rollover.md) was such a case.

**Tests.** `KeysThatRunOut.EndASessionThatHasAStreamOpen`, `KeyWatchTest.AQuorumThatHasNothingEndsItOnceItsDescriptorHasExpired`.
