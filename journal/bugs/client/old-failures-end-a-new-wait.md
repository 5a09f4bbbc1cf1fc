# Old failed lookups counted against a new connection

**Found by** a model, reading the code. It was shown in a unit test, and not on real processes.

**How it showed.** A session's questions about its host's keys failed twice, and it then lay idle. A later connection could get `no_quorum` while its own lookup was still under way.

**Cause.** Only an answer cleared `KeyWatch`'s count of failures.

**Fix.** It is also cleared when the watch stops asking for lack of use, and when it follows other keys.

**Test.** `KeyWatchTest.QuestionsThatFailedBeforeAnIdleSpellDoNotCountAfterIt`.
