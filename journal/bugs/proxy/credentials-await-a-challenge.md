# git's credentials for the HTTP proxy kept no visits apart

**Found by** a model tester for the clients. 0.4.0 has it too.

**How it showed.** git ran as `alice`, as `bob`, and with no credentials in its `http.proxy`. The service saw one session. So it did with `curl --proxy-anyauth`. SOCKS, wget and plain curl were kept apart.

**Cause.** These programs send credentials only after a 407, and the proxy never asks.

**Options.** Their first request is the same with credentials as without, so the proxy must answer both alike.

| Way | Outcome |
|---|---|
| A 407 | Fails every program that has none |
| An identity for each connection without credentials | A browser pays a first visit for each of its six connections, and wget for each file of some sites |
| The same, for `Proxy-Connection: Keep-Alive` | wget sends that too, and never holds credentials back |
| The same, for git alone | Leaves `curl --proxy-anyauth`, whose request is that of plain curl |
| The same, for a `User-Agent` of git or curl | Chosen |

Both keep their connection for a whole command, so each command is one identity, as it is with `run` and `connect`.

**Cost.** Each such command makes a first visit: 14.5 link round trips, and not 7. Credentials that are sent unasked, or SOCKS, keep a session between commands.

**Left.** Any other program that waits for a challenge, or curl with another `User-Agent`, still has the identity of those with none. `test_another_programs_credentials_that_await_a_challenge_share_nothing` is expected to fail.

**Test.** `test_proxy.py::test_credentials_that_await_a_challenge_share_nothing`, and `HttpProxy.AProgramThatMayKeepBackItsCredentialsSharesOnlyWithinItsConnection`.
