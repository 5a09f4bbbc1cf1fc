# Under `admit all`, guards that were long away came back as middles

**Found by** a model tester of the operator's tools.

**How it showed.** The four guards of one colour were off for a night. They had to wait out a day's probation, and no visit worked meanwhile.

**Cause.** No class was remembered under that admission, lest strangers fill the rulings.

**Fix.** Classes are remembered there too, while the rulings are under a quarter full. The rest stays free for votes.

**Cost.** Up to 2,048 rulings, or 75 kB, in the roster. Past that, only a relay that has a ruling keeps its class: approve those that matter.

**Test.** `PublicRules.AFounderThatWasDroppedGetsItsClassBack`.
