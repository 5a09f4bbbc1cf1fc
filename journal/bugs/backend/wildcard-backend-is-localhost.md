# With a backend written `0.0.0.0:PORT`, every visitor was 127.0.0.1

**Found by** the model tester for privacy.

**How it showed.** Three sessions all came from 127.0.0.1, and the host gave no warning.

**Cause.** The kernel dials loopback for that address, and the host did not know.

**Fix.** `as_dialled` reads `0.0.0.0` as `127.0.0.1` and `::` as `::1`, in settings and in what a name
resolves to.

**Cost.** None. IPv6 has one loopback address, so a backend at `::1` still sees that for everyone, with the
warning. A name other than `localhost` that leads to loopback gets an address for each session, and no
warning.

**Test.** `test_backends.py::test_a_wildcard_backend_sees_each_session_at_an_address_of_its_own`.
