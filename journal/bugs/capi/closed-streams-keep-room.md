# Streams that a library's service had closed kept their room for good

**Found by** a model tester.

**How it showed.** A service wrote and closed, and its visitors read to the end and kept their sockets. Under a limit of 256 files it was `busy` after 171, and still so ten minutes later.

**Cause.** The linger after `lh_close` gave up only if bytes were unsent.

**Fix.** It also drops a stream whose end the peer has confirmed. Such streams [no longer count as files](listener-room.md) either.

**Test.** `ClosedStream.IsNotKeptByAPeerThatHasConfirmedTheEndAndNeverEnds`.
