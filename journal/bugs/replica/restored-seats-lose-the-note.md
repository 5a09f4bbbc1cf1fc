# Directories that are restored one at a time lose a revocation note

**Found by** a model tester. It is open.

**How it showed.** A `revoke` said `unconfirmed`, since the standby was off, and its host stopped before the next ring was announced. All eight directories were then restored from `keys/` alone, one at a time. The standby started, and served the client.
With seven restored that hit one service of six, and with six or fewer none.

**Cause, as read.** Until a period's ring is announced, its [note](../../revocation-notes.md) lies on the derived ring. Nobody is sure of such a ring, so no seat catches up on it, and the reader takes their empty answers as whole.

**Why it stays.** No attempt was made. Seats would have to copy derived rings, which anyone can fill, or a standby would have to refuse to serve when it finds no note, which is its usual case.

It has no test yet.
