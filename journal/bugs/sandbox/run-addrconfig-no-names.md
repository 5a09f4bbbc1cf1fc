# GLib programs resolved nothing inside `run`

**Found by** the model tester for use in the field, and the model tester for privacy.

**How it showed.** `getaddrinfo` with `AF_INET` and `AI_ADDRCONFIG` failed without asking.

**Cause.** glibc takes a machine that has only 127.0.0.1 to have no IPv4.

**Fix.** The loopback interface also has 192.0.0.8, the dummy address of RFC 7600. It is outside the visitors'
range, so a server that trusts its own addresses trusts no visitor.

**Cost.** None.

**Test.** `test_run_hides_machine.py::test_a_look_up_for_configured_addresses_only_finds_a_service`.
