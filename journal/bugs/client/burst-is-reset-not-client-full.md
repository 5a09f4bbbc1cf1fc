# A burst at a proxy is reset, and not told `client_full`

**Found by** a model tester.

**How it showed.** While a host was paused, about 190 of 8,400 connections were reset before any SOCKS reply, with files to spare.

**Cause.** `Proxy::accept` resets a connection at `kMostCallers`. That equals `kMostContacts`, so a burst meets it before `client_full`.

**Fix.** Connections that wait for a stream are counted apart from those in a handshake. Past 8,192 of the first, a request is read and told `client_full`. Finding the oldest handshake no longer searches the list.

**Test.** `test_fixed_limits.py::test_a_burst_of_connections_at_a_proxy_waits_or_is_told_client_full`.
