# A transport could start with old state

**Found by** a model tester, in the journal.

**How it showed.** A file that a transport had removed was back at its next start. A crash loses what it stored in its last two seconds.

**Cause.** It works in [a copy of its folder](bridge-key-rewritten-in-place.md). A file is saved back only once it has been still, and no original was removed.

**Fix.** An original whose copy is gone at two looks, or at a clean stop, moves to `keys/transport-removed/`. So even a key is not lost, and a bridge
[does not start with another line](bridge-line-changes-in-silence.md). A marker in the copy shows if somebody has emptied it, and then nothing is moved.

**The last two seconds.** What a crash left may be half written, and looks like a whole file: obfs4proxy offered no method on such a folder. So 0.4.1 dropped it.
Now the program is the judge. It is started on what was left, and that is saved only if it gets ready and the bridge's line is the same. Otherwise it is started again on the originals alone.

The marker now lists each original's digest as it was last copied. A leftover counts only if its original still has that digest, so a backup that was restored after the crash wins, and a key that the operator deleted stays deleted.
Dates could not tell that, since restoring keeps or changes them as the tool likes. An emptied file is never taken. The empty marker of 0.4.1 lists nothing, so its leftovers are dropped as before.

**Cost.** A second start after a crash that spoilt a file. That drops the other unsaved changes too.

**Test.** `test_transports.py::test_a_file_that_a_transport_removes_stays_removed`, the two after it, and `test_bridge_keys.py::test_a_key_that_a_crash_left_spoilt_is_not_used`.

**A refused start.** obfs4proxy stores its options. A model tester's start with a new one was refused for changing the line, after that had been saved, and so was every later start. Now nothing is saved from a run whose line differs.
