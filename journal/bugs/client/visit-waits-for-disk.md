# A hung disk froze a client's streams at its next visit

**Found by** a model tester for the core.

**How it showed.** While the client's disk hung, one new visit to a public service froze every open stream.
After a minute they were reset.

**Cause.** Each visit and each resume opened `keys/ADDRESS.key` on the loop.

**Fix.** A `KeyReader` reads it on a thread of its own. If that takes a second, or fails, the visit goes on
with the key that was read last; all keys are read once at the start. While a read is overdue, later visits
do not wait at all.

**Considered, and wrong guesses.** The daemon's disk thread would put each visit behind the roster's syncs.
Reading the folder now and then would make a key that was just made, or just erased, take effect late. The
first fix for [resolve-wrong-service](resolve-wrong-service.md) had this very fault, since it wrote on the
loop; a `RESOLVE` now waits alone.

**Cost.** One more thread, and two hand-overs between threads for each visit. Keys stay in memory, and an
erased one until the next visit to its service. A key that was made after the start, and never used before
the disk hung, is `key_missing` until the disk is back.

**Test.** `test_client_disk.py`.
