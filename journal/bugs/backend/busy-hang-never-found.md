# `--health` never found a deadlock while visitors kept coming

**Found by** a model tester.

**How it showed.** A threaded server read every request and answered none. With one visitor a second its host was still healthy after 60 s, and the standby stood by.

**Cause.** Any reading by the backend's program explained its silence. The hold on new visitors ends after 10 s, and one click on a kept connection carried the silence past that.

**Fix.** Reading a whole request at once explains nothing, unless the last worker may have been waiting on that very connection, and then only once. Progress through bytes that had waited still counts. Ignoring every whole request was rejected: a visitor could then idle for 3 s and compute for 2, and so fail the check. The finder's script now gives 5.9 s.

**What failed.** The first form marked a connection that came during a late probe as holding no worker for good. Another model tester showed that it is ahead of the *next* probe, and so moved a service with pages of 2.5 and 3.5 s. The mark now ends with that probe's answer.

**Test.** `LateProbe.*`. Three failed without the fix, and `OneThatCameBehind…` with its first form. The fifth holds what must not change.
