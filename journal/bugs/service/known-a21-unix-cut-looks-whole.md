# Over a Unix socket a cut stream looked whole

**Found by** the model tester for connectors, from the known limits (a21).

**How it showed.** On port 80, with no option given, a backend read a clean end when its host was killed, and
curl exited 0 with part of a response of unstated length.

**Cause.** A Unix socket cannot be reset. Ports 22, 80 and 443 were trusted to carry protocols that notice a
cut.

**Fix.** No port is trusted. A `unix:` backend or proxy is refused at the start unless `framed` is set.

**Considered, and wrong guesses.** [Four ways to force a
reset](../../session-endings.md#unix-backends-cannot-be-reset) had failed. Leaving a byte unread works only after
the peer has spoken, which a backend that takes an upload has not.

**Cost.** Whoever has a `unix:` backend on those ports, or a `unix:` proxy, must add `framed`, or the daemon
does not start.

**Test.** `test_hosting.py::test_a_unix_backend_needs_a_protocol_that_notices_a_cut`, the mistakes in the same
file, and `test_programs.py::test_proxies_on_unix_sockets_need_protocols_that_notice_a_cut`.
