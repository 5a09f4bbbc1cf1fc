# A connection was confirmed to a port that had closed

**Found by** a model tester.

**How it showed.** After four connections on one session, the backend closed its port. A second later SOCKS said success, and the stream was reset. 0.3.0 said `refused`.

**Cause.** From a session's second connection on, the client asked for promises ahead, and used each for up to 3 s with no round trip.

**Fix.** The leases are gone. `--quick-connect` already confirmed every connection that a lease could, so it needed none of their code.
A host also declines a promise that is asked for ahead, so clients of 0.4.0 get the same answer.

**Cost.** A round trip for a session's third and later connections, which now take what the second did. [When leases were built](../../truthful-replies.md#leases), that was 0.73 s to the first byte against 0.37 s.
Requests that leave with their Open never used a lease.

**Test.** `test_outages.py::test_a_busy_session_*`. They replace a test that required a confirmation while the host was frozen.
Both fail on 0.4.0.
