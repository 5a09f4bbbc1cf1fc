# `run --publish` never published a server that listened on `localhost`

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** Node's `listen(3000, 'localhost')` took `::1`. The port outside stayed closed, and `run` said nothing.

**Cause.** The `/etc/hosts` inside offered `::1` for `localhost`, but visitors come over IPv4.

**Fix.** `localhost` is only `127.0.0.1` there. A server that is told to listen on IPv6 alone is still not published, and `run` now
says so. To dial `::1` would give every visitor the address that servers trust. A first fix put IPv4 first in `/etc/gai.conf`, which
not every machine has.

**Tests.** `test_published_ports.py::test_a_server_on_the_first_address_of_localhost_is_published` and
`test_run.py::test_run_says_why_a_server_with_only_ipv6_is_not_published`.
