# A transport could start with old state

**Found by** a model tester, in the journal.

**How it showed.** A file that a transport had removed was back at its next start. A crash loses what it stored in its last two seconds.

**Cause.** It works in [a copy of its folder](bridge-key-rewritten-in-place.md). A file is saved back only once it has been still, and no original was removed.

**Fix.** An original whose copy is gone at two looks, or at a clean stop, moves to `keys/transport-removed/`. So even a key is not lost, and a bridge
[does not start with another line](bridge-line-changes-in-silence.md). A marker in the copy shows if somebody has emptied it, and then nothing is moved.

**Open.** The last two seconds before a crash. To start from what the crash left would let a half-written file through, which looks like a whole one.
obfs4proxy was started on such a folder, and offered no method, so the bridge could not start. That is worse than old state.

**Test.** `test_transports.py::test_a_file_that_a_transport_removes_stays_removed`, and the next.
Expected to fail: `test_transports.py::test_what_a_transport_has_just_stored_outlasts_the_bridges_crash`.
