# A meeting dropped the lookup that its request was waiting for

**Found by** a model tester, in [traces of `starved-machines`](../../held-up-visits.md).

**How it showed.** On paths with no slow relay, a request left 0.3 to 2.3 s after the greeting had come.

**Cause.** No byte leaves until a second seat has answered. If that seat is slow, a third is asked, whose answer comes about when the greeting does. The meeting ended the visit and its lookup, so `KeyWatch` began another. That took a new stem, needed two answers again, and could ask the slow seat again.

**Fix.** The visit hands its lookup to `KeyWatch`, which begins its own only if no second answer has come within two link round trips' patience.

**Tests.** `UnfinishedLookup.*` in `client_test`.
