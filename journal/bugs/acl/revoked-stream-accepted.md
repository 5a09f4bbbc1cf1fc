# `lh_accept` gave a stream of a revoked key

**Found by** a model tester, by reading.

**How it showed.** A stream that waited while its key was revoked was still handed to the application.

**Cause.** Revoking ended the session, and left the listener's queue alone.

**Fix.** `lh_listener_revoke` takes that key's streams out of the queue.

**Test.** `Keys.ARevokedKeysWaitingStreamIsNeverAccepted`.
