# A slow clock wipes a relay's quota

**Found by** a model tester.

**How it showed.** A relay started with its clock 60 days behind, and was restarted with it right. `quota_used_bytes` fell to 0, so it could spend its quota twice in 31 days.

**Cause, as read.** `Quota::correct_date` mends only a date that is ahead.

**Open.** No attempt has been made yet.

**Test.** `QuotaTest.AStartWithTheClockFarBehindCanWipeWhatItUsed` is expected to fail.
