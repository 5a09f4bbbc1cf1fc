# Forgetting a client key reset open streams

**Found by** a model tester.

**How it showed.** After `client key --forget`, a stream to that private service was reset at the next rollover, or 45 s after `network changed`.

**Cause.** Each check and each resume asked the keyring again. With no key the next period's descriptor was unreadable, so it listed no instance, and the session ended.

**Fix.** A session keeps the key that opened it, for its checks and its resumes. New connections do not use that session.

**Cost.** The key stays in memory until the session ends.

**Test.** `KeysThatStandInShortPeriods.AStreamOutlastsTheClientKeyThatOpenedIt`.
It fails with the fix undone.
