# A burst at a proxy is reset, and not told `client_full`

**Found by** a model tester.

**How it showed.** While a host was paused, about 190 of 8,400 connections were reset before any SOCKS reply, with files to spare.

**Cause, as read.** `Proxy::accept` resets a connection at `kMostCallers`. That equals `kMostContacts`, so a burst meets it before `client_full`.

**Open.** No attempt has been made yet.

**Test.** `test_open_fixed_limits.py::test_a_burst_of_connections_at_a_proxy_waits_or_is_told_client_full` is expected to fail.
