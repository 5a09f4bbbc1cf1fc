# Open: a transport can start with old state

**Found by** a model tester, in the journal.

**How it shows.** A file that a transport has removed is back at its next start. A crash loses what it stored in its last two seconds.

**Cause.** It works in [a copy of its folder](bridge-key-rewritten-in-place.md). A file is saved back only once it has been still, and no original is removed.

**Tried.** Each cure trusts the copy where it may be damaged, so obfs4proxy was started on such folders:

| Cure | What it would let through | obfs4proxy then |
|---|---|---|
| Start from what a crash left in the copy | A file that was half written | Offers no method, so the bridge cannot start |
| Remove an original whose copy is gone | A copy that somebody has tidied away | Makes a new key in silence, so every user's line is dead |

Neither was built. A half-written file looks like a whole one, and nothing shows who removed a file. Either outcome is worse than old state.

**Test.** `test_transports.py::test_a_file_that_a_transport_removes_stays_removed`, which is expected to fail.
