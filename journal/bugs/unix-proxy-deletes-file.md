# A `unix:` listener deleted whatever was at its path

**Found by** the model tester for connectors, and the model tester for privacy.

**How it showed.** `--socks unix:notes.txt` deleted the file. A second client took a live client's socket, and
removed it at exit.

**Cause.** Every Unix listener unlinked its path before binding, and again at the end.

**Fix.** Both places now remove only a socket that refuses a datagram connection, which means that nobody holds
it. That covers proxies, published ports and control sockets.

**Considered, and wrong guesses.** `listening(Path)` looked like the test, but it is also false when files have
run out or permission is lacking.

**Cost.** A file that somebody has put at `control.sock`, or a dead socket that belongs to another user, now
stops a daemon until it is removed.

**Test.** `test_unix_listeners.py`.
