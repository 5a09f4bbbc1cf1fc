# A health check cut an upload that was answered before it was read

**Found by** a model tester.

**How it showed.** A backend answered a PUT of 200 kB with 202, and read the body 5 s later. Its health page gave 503 twice meanwhile. It got 120 kB and a reset, while the visitor had the 202 and a clean end.

**Cause.** A connection counted as between requests by HTTP's framing alone, and was closed with bytes unsent.

**Fix.** It is between requests only once the backend has taken all that was written.

**Test.** `BackendUseTest.AnUploadThatIsAnsweredBeforeItIsReadIsNotBetweenRequests`, which failed without the fix.
