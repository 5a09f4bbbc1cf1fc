# On a thin line `share` warned that whole downloads were cut

**Found by** a model tester.

**How it showed.** Of 24 files at 256 kbit/s, all arrived, and up to four were logged as cut.

**Cause.** The HTTP proxy reset a stream 2 s after its response, and the host's end was still waiting behind other streams.

**Fix.** It waits a minute, as any stream does for a path.

**What failed.** At first the stream counted as an open file meanwhile. A model tester's server that never closed then made a client with 1,024 files `client_full`. [Answered uploads](../client/unclosed-answers-fill-client.md) did the same.

**Rejected.** With no limit, a server that never closes would keep a stream for every request.

**Test.** `HttpEnding.AServicesEndMayComeLateButNotNever`.
