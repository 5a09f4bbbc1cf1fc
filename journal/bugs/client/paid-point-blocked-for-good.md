# A point that had said busy 17 times was never tried again

**Found by** a model's review, by reading.

**Cause.** After the last payment the try stayed, with no request and no expiry, and kept its point taken. That mattered little while a busy visit ended at 7.5 s, but a resume now lasts for 30 s.

**Fix.** The try ends, and its point rests for 8 s. A shorter rest was tried before, and gave a visit more than its three tries.

**Test.** `VisitTest.AResumeComesBackToAPointThatItHasPaidInVain`.
