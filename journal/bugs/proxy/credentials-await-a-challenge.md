# Open: git's credentials for the HTTP proxy keep no visits apart

**Found by** a model tester for the clients. 0.4.0 has it too.

**How it showed.** git ran as `alice`, as `bob`, and with no credentials in its `http.proxy`. The service saw one session. So it did with `curl --proxy-anyauth`. SOCKS, wget and plain curl were kept apart.

**Cause.** These programs send credentials only after a 407, and the proxy never asks.

**Why it is open.** Their first request is the same with credentials as without, so the proxy must answer both alike. A 407 fails every program that has none, and any other answer never learns them.
A new identity for each connection without credentials would keep them apart, but cost every such connection a first visit. Nothing was built. The manual now names the case.

**Test.** Expected to fail: `test_proxy.py::test_credentials_that_await_a_challenge_share_nothing`.
