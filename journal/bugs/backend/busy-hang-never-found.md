# `--health` never found a deadlock while visitors kept coming

**Found by** a model tester.

**How it showed.** A threaded server read every request and answered none. With one visitor a second its host was still healthy after 60 s, and the standby stood by.

**Cause.** Any reading by the backend's program explained its silence. The hold on new visitors ends after 10 s, and one click on a kept connection carried the silence past that.

**Fix.** Reading a whole request at once explains nothing, unless the last worker may have been waiting on that very connection, and then only once. Progress through bytes that had waited still counts. Ignoring every whole request was rejected: a visitor could then idle for 3 s and compute for 2, and so fail the check. The finder's script now gives 5.9 s.

**Test.** `LateProbe.*`, three of which failed without the fix. The fourth holds what must not change.
