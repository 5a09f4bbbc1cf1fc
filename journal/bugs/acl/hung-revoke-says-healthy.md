# A host whose revocation hung on its disk said that it was healthy

**Found by** a model tester.

**How it showed.** `revoke` failed, since the disk did not answer. 45 s later a first `status --check` exited 0. 0.5.0 does the same.

**Cause.** A record that failed to be written was a trouble, and one that hung was not. The disk's probe times only its own write, which that `status` had only just begun.

**Fix.** A record whose write has had no answer for 30 s is a trouble too.

**Left.** By reading, a hang under any other file is still found only 30 s after the next probe or `status`.

**Test.** `StoredRevocation.ThatHangsIsATroubleWithinHalfAMinute`.
