# A host counted from 1 again on a late ring

**Found by** a model tester for operators.

**How it showed.** After an outage of the authorities, a restarted host was `offline` to returning visitors for six
services of six.

**Cause.** That of [visitor-stuck-after-outage](visitor-stuck-after-outage.md).

**Fix.** The same. The host still counts from 1 on the late ring. That breaks no promise, since a derived ring
acknowledges nothing and no fetch returns what it holds.

**Cost.** None.

**Test.** `Lookup.ALateRingsDescriptorOutranks*`, `VisitTest.ACachedRevisionThatLeadsNowhere*`.
