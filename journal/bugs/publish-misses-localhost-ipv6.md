# `run --publish` missed a server that listened on `localhost`

**Found by** a model tester. 0.4.0 has it.

**How it showed.** Node.js's `listen(3000, "localhost")` bound `::1`. The port outside stayed closed, nothing was logged, and visits were `refused`.

**Cause.** The C library gives `::1` first, and only IPv4 is published, since a visitor's address inside is one of IPv4.

**Fix.** The program reads an `/etc/gai.conf` that puts IPv4 first. To take the name from `::1` would break programs that ask for that.

**Left.** A machine with no such file has none to replace. There, and for a server that names `::1` itself, give `127.0.0.1`.

**Test.** `test_published_ports.py::test_a_server_on_the_first_address_of_localhost_is_published`, which failed without the fix.
