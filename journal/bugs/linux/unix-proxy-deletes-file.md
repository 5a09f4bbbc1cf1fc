# A `unix:` listener deleted whatever was at its path

**Found by** the model tester for connectors, and the model tester for privacy.

**How it showed.** `--socks unix:notes.txt` deleted the file. A second client took a live client's socket, and
removed it at exit.

**Cause.** Every Unix listener unlinked its path before binding, and again at the end.

**Fix.** Both places now remove only a socket that refuses a datagram connection, which means that nobody holds
it. That covers proxies and published ports. A daemon still clears its own
`control.sock`, under the folder's lock.

**Considered, and wrong guesses.** `listening(Path)` looked like the test, but it is also false when files have
run out or permission is lacking.

**Cost.** A dead socket that belongs to another user must be removed by hand.

**Test.** `test_unix_listeners.py`.

**Wrong at first.** A listener also dialled its own path as it closed, to see whether the file was dead. The test that a
client dials only the network caught that. It now compares inodes.
