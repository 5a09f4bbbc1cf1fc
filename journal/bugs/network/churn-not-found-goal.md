# Missed goal: `churn` cannot give `not_found` in 0.25 s

**Found by** the model tester that checked the promises.

**How it showed.** At 216a2dd the median was 0.298 s on 50 ms links. Outside a period's first quarter most took 0.26 s, and in it the median was 0.54 s. The docs still gave 0.1.0's 4.1 round trips and 0.20 s.

**Cause.** Since 103173b, in 0.2.0, a lookup asks one directory first, and the middle asks two more only if that brings nothing or is late. An address with no descriptor always needs them,
so it takes five round trips, which are 0.25 s before any work.

**What the round trip pays for.** No fix of safety or correctness, but less traffic. Two of every lookup's three answers were wasted, and a cold visit [fell from 157 cells to 141](../../diet.md#the-trade-offs).
Packets are what [a large network](../../results-0.4.1/scale.md#the-next-bottleneck) runs out of first.

**Fix.** The docs give today's figures, and list the goal as missed. The goal is unchanged, so `scripts/rig run churn` exits with 1. Asking three at once again would add a ninth to every cold visit's cells, and was not tried again.

**Test.** That goal, and `test_past_capacity.py::test_not_found_takes_a_quarter_of_a_second`, which is expected to fail. No promise rests on it.
