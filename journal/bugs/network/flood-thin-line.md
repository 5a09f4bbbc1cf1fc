# A flooded host on a thin line answered late, twice or never

**Found by** the simulation ([thin lines](../../thin-lines.md#a-flood-on-a-thin-line)), and on real processes by the model tester for overload.

**How it showed.** At 0.5 Mbit/s and 200 introductions a second, 11 seeds of 12 broke `replies`. One real run in two called the host gone.

**Cause.** The limit on joins starts at 128, which is many seconds of such a line, and a join stops counting after a while though it is still in
the host's own queue. Answers stood in that queue too, so the point said busy or gone for a join that then arrived.

**Fix.** Answers go first, and no join starts while the link's socket takes no more and 8 channels wait. That needs no estimate, and
no visitor can fake it. All 12 seeds now pass, and 315 of their 316 honest visits are served.

**Wrong guesses.** Earlier work tuned the first and the least limit, which traded strong hosts against weak ones. Both are unchanged.

**Cost.** The flood itself has a sixth fewer joins served.

**Test.** `test_past_capacity.py::test_a_flooded_host_on_a_thin_line_answers_each_introduction_once`.
