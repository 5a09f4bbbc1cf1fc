# A slow way to one point passed for a crowded service

**Found by** a model tester, in [traces of `starved-machines`](../../held-up-visits.md).

**How it showed.** A popular host's circuit to one of its three points crossed a relay that ran for 120 ms in every 4 s. A third of its visitors took about 4 s, though the other two points were prompt. That went on for 28 s.

**Causes.**

1. A point whose answers come late sets `crowded` and sends no late signal, since the host may be behind a full line. The host agreed: it says *behind* of any hello that comes late. So each visitor waited 2 s longer than usual before it tried another point.
2. The host excused an overdue probe if five hellos came meanwhile, since a crowd may fill a circuit. A popular point always has five, and after a stall they come at once.

**Fix.** The host can compare its points, so it [says when another is quicker](../../../docs/protocol/introduction.md#a-slow-way-to-a-point), and the point then signals at once. On the same evidence it changes the circuit in spite of a crowd, at most once in 30 s, and counts nothing against the relay.

**Tests.** `Detour.*` in `intro_test`.
