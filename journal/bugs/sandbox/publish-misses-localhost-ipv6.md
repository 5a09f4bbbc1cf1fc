# `run --publish` never published a server that listened on `localhost`

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** Node's `listen(3000, 'localhost')` took `::1`. The port outside stayed closed, and `run` said nothing.

**Cause.** The `/etc/hosts` inside offers `::1` for `localhost`, but `run` looked for the server, and dialled it, only at `127.0.0.1`.

**Fix.** If nothing listens there, `run` tries `::1`. Servers trust callers from `::1`, so it dials from the 6to4 form of the visitor's
address, in `2002:6440::/26`, which is routed as local and is on no interface. Each session so has a /48 of its own, for servers that count
a /64 as one caller. `fc00::/7` would not do, since many trust that too.

**What failed.** A first fix put IPv4 first in `/etc/gai.conf`, which not every machine has. A second took the name `localhost` from `::1`,
which [broke other programs](run-localhost-lost-ipv6.md).

**Cost.** A rule that names only `100.64.0.0/10` does not match the visitors of such a server. Each of its connections takes two more questions to the kernel.

**Tests.** In `test_published_ports.py`, `test_a_server_on_the_first_address_of_localhost_is_published` and
`test_a_server_on_ipv6_loopback_is_published_to_callers_who_are_not_local`, whose first case failed without the fix.
