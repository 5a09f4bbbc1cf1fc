# A socket that was bound to a device lost its user's keys

**Found by** the model tester for privacy, and shown by a model tester for clients.

**How it showed.** The client's own user got `key_missing` with `curl --interface lo`.

**Cause.** The question to the kernel named no interface, and so matched no socket that is bound to one.

**Fix.** It names the loopback interface, which matches unbound sockets too. If that finds no caller at another of the machine's own addresses, each device is named in turn.

**Cost.** None on loopback.

**Test.** `test_local_users.py::test_a_socket_that_is_bound_to_the_loopback_device_keeps_its_user`, and the test after it.

**Later.** A model tester's bound socket still got no keys at its device's second address, since the kernel picks the first as the source.
The devices are now tried for any source that is one of the machine's addresses. The second test has that case, which failed without this.
