# `run` exits 1 if a host stops while a pool holds a closed connection

**Found by** a model tester who tried the fixes.

**How it showed.** A request was answered, and the server closed the idle connection. The host restarted, and
the next request worked. The program exited 0, and `run` 1.

**Cause.** `run` asks for no receipt until the program closes, so bytes that were read long ago are still
unconfirmed at the cut. Since a program that has seen the service's end sees no reset, that counts as a loss.

**Fix.** If the program has not closed 200 ms after the service's end, `run` asks for a receipt. Asking at once would add a round trip to each exit after a server that closes first.

**Cost.** An upload to a service that has half-closed can wait once, until the service has read what came so far. A host that goes within those 200 ms and a round trip still gives status 1.

**Test.** `test_delivery.py::test_run_succeeds_if_the_host_of_an_answered_and_closed_connection_goes`.
