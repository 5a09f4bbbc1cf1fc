# A point on a starved machine answered too late, or never

**Found by** the whole target's run at 0.5.0, where two introductions were silent at a point and replies took up to 12 s. A model tester reproduced it as `flood-starved-points`.

**How it showed.** A visitor was told to wait, and its outcome came over 9.5 s later, or not in 12 s.

**Cause.** The point's own cells queued for 1 to 3 s, so its host's answers were late, and it passed on two hellos at a time. It still told each of 250 newcomers a second to wait, held them for 2.5 s, and then sent each a second reply. Those replies were most of the queue that made them late.

**Fix.** While its relay lags by 200 ms, a point keeps at most eight unpaid hellos waiting. Any other has its outcome in its first reply.

**Result and cost.** On twelve fresh seeds, late replies fell from 88 to 11, and silent ones from 15 to 0. Visitors come back sooner, which [hurt on one seed](../../silent-introductions.md#a-point-that-lags).

**Left.** A hello that was taken before the lag began can still be answered late.

**Tests.** `IntroPointTest.APointThatLagsAnswersAtOnceWhatItCannotPassOn`, and `APointThatLagsStillSaysBusyForAFullHostAndKeepsWhoeverHasPaid`.
