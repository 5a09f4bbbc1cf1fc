# A live host was `offline` in a long overload

**Found by** a model developer: 4 visits on seed 43 of `stays-overloaded`, just before ac9cb35f.

**Cause.** At 978b29b6 seeds 41, 43 and 44 no longer gave the error, so those four visits were not traced themselves. Their logs show the way to it.
As a surge begins, or when relays are killed, a host's guard stops answering and the host gives up about 600 circuits to its points at once. Behind a strained guard it dials 2 to 25 a second, and puts off each quiet service's other two points. Some were still missing 4 minutes later.
A lease ended after 2 minutes, or 3 if that relay had refused a circuit. By 400 s the points had said "lapsed" 62, 613 and 58 times, though no host ever stopped. A visitor who hears that from all three, at a moment when its guard admits everybody, is told `offline`.

**Fix.** A lease does not end while its relay has been full for a fifth of the last few minutes, for up to an hour. One such point of three is enough. Those counts fell to 6, 16 and 16, in runs that also had a trial lottery. Nothing changes on the wire.

**Cost.** A host that is killed in an overload, or that has a point on a starved machine, is `timeout` or `overloaded` for that much longer before it is `offline`. One that withdraws is not affected.

**Left.** Points of 0.5.0 end their leases as before. So does any point if only the host's own line is full.

**Test.** `IntroPointTest.ALeaseOutlastsAnOverloadButNotOneThatNeverEnds`.
