# A slow clock wiped a relay's quota

**Found by** a model tester.

**How it showed.** A relay started with its clock 60 days behind, and was restarted with it right. `quota_used_bytes` fell to 0, so it could spend its quota twice in 31 days.

**Cause.** `Quota::correct_date` mended only a date that was ahead.

**Fix.** When the network's time is confirmed and the relay's date is over a day behind, all its days move forward by the difference.
Moving only this run's bytes would be exact if the earlier days were true. But the same slow clock may have dated those, and they would then be forgotten.

**Cost.** None that is new: as before, a relay that starts with a slow clock gets no credit for the days that it was off.

**Left.** What a run with a slow clock counted is still lost if no entry ever reached it.

**Test.** `QuotaTest.AStartWithTheClockFarBehindWipesNothingOnceTheNetworkTellsTheDate`.
