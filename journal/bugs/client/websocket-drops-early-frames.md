# The HTTP proxy dropped WebSocket frames that came before the 101

**Found by** a model tester.

**How it showed.** The server got the later frames and a clean end.

**Cause.** All that follows a request is dropped, and the upgrade went on regardless.

**Fix.** Such a stream is reset. RFC 6455 has a client wait for the response.

**Test.** `HttpEnding.AWebSocketWhoseFirstBytesCameTooSoonIsReset`. The tester's script failed without the fix.
