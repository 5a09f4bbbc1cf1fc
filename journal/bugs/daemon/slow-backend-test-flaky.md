# The test of a slow backend failed now and then

**Found by** repeated runs of `test_limits.py::test_a_slow_backend_serves_late_or_is_busy`: a visitor saw success, and then a reset.
That happened once in about twenty runs, and twice in ninety more on overloaded cores.

**Cause.** The test's, not the product's. After 15 s the host answers `busy` and resets its dial, which may have entered the backlog a moment before.
The test's backend took that one reset as its cue to end, and closing its listener reset the visitors who were waiting behind it.
A trace showed their resets 10 to 30 ms after the backend's error.

**Wrong guess.** That the kernel had reset a connection which overflowed the backlog, through SYN cookies. None had been sent.

**Fix.** The backend outlasts a connection's reset, as a real server does. The assertions, rates and limits are the same.

**Cost.** None.

**Test.** That one.
