# On a thin line `share` warned that whole downloads were cut

**Found by** a model tester.

**How it showed.** Of 24 files at 256 kbit/s, all arrived, and up to four were logged as cut.

**Cause.** The HTTP proxy reset a stream 2 s after its response, and the host's end was still waiting behind other streams.

**Fix.** It waits a minute, as any stream does for a path, and the stream counts as an open file meanwhile.

**Rejected.** With no limit, a server that never closes would use up the client's files by plain browsing.

**Test.** `HttpEnding.AServicesEndMayComeLateButNotNever`.
