# A client that was short of memory reset healthy uploads

**Found by** a model tester.

**How it showed.** With `--memory 16MiB`, 19 to 26 of 40 uploads to a quick backend were cut.

**Cause.** Only receivers held back past half of the budget. Each sender kept its least window of 1,088 KiB, so 16 of them filled it, and the next evicted a session.

**Fix.** Past half, the sessions that hold unacknowledged data share a sixteenth of the budget, and a read from the application is cut to what is left of the share.
A sender keeps what it took until that is acknowledged, so the shares of those that begin one after another add up like a harmonic series. A sixteenth leaves room for about 20,000.
Each may always have one read of 4 KiB under way.

**Rejected.** A share of what is *free* is simpler. But a visitor whose backend does not read can keep a host's budget nearly full, and would then hold every download to 4 KiB a round trip.

**Cost.** While over half of the default budget is used, more than 30 senders each have less than the least window.

**Test.** `Windows.SendersThatAreShortOfMemoryWait`.
It fails with the fix undone.
