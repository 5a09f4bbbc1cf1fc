# A standby took a minute to replace a host with eight loops

**Found by** a model tester.

**How it showed.** With no visitors, the take-over came 63 s after the first host was cut off. 30 s are promised.

**Cause.** A standby watches only its leader. Each loop became the leader in turn, and got a routine check of its own.

**Fix.** When the leader is found silent, all others that outrank the standby are checked at once, and urgently. The script then took 12 s.

**Test.** `SixteenHosts.AStandbyTakesOverInTimeFromEightThatAreLostTogether`.
