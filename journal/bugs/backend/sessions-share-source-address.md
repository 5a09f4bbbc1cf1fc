# Different sessions got the same source address

**Found by** a model tester.

**How it showed.** Behind `run --publish`, 6,000 sessions had 3 to 8 addresses in common. With `--publish 70=[::1]:7000`, all came from 100.64.0.1.

**Cause.** A session's alias was drawn with no check, and `run` keeps 22 bits of it. IPv6 has only one loopback address to dial from.

**Fix.** Those bits are now a secret permutation of a counter that all loops share, and skip any that are in use. Drawing again on a clash with an open session was tried first, but a ban outlasts its session. `--publish` refuses `[::1]`, which the docs never offered.

**Limits.** An address comes again after four million sessions, or by chance after a restart. A backend outside `run` that listens only on `[::1]` still sees one address, and needs `proxy-header`.

**Test.** `Alias.NoTwoSessionsShareASourceEvenInItsLast22Bits`, `test_run.py::test_publishing_on_the_one_ipv6_loopback_address_is_refused`.
