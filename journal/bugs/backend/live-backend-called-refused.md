# A backend that accepted and reset was called `refused`

**Found by** the model tester for streams.

**How it showed.** 2 to 13 of 1,000 visits got SOCKS 05.

**Cause.** If the reset came before the host looked at its dial, the dial reported it, and every error meant
down.

**Fix.** A dial that was reset has connected: its socket gives what the backend sent, and then fails. Other
errors that do not mean down are `busy`.

**Tried, or wrongly guessed.** Ignoring the error is not enough. Reading it clears it, after which the socket
would report a clean end.

**Cost.** None.

**Test.** `BackendTest.OneThatAcceptsAndResetsAtOnceHasConnected`.
