# The guide's chat server did not survive a reboot

**Found by** the model tester for use in the field.

**How it showed.** After a reboot Prosody could not write its process id, served nobody, and did not exit.

**Cause.** The guide made `/run/prosody` once, by hand, and masked the unit that makes it at boot.

**Fix.** The guide writes a `tmpfiles.d` line, and says to do so for any masked unit that has a
`RuntimeDirectory`.

**Considered, and wrong guesses.** `run` could make a folder named after its user, but that is a guess which
fits only some servers.

**Cost.** Whoever followed the old guide must add the line.

**Test.** `test_guide_servers.py`, which now empties `/run` and starts both servers again.
