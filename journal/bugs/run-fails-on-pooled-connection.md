# `run` exits 1 if a host stops while a pool holds a closed connection

**Found by** a model tester who tried the fixes.

**How it showed.** A request was answered, and the server closed the idle connection. The host restarted, and
the next request worked. The program exited 0, and `run` 1.

**Cause.** `run` asks for no receipt until the program closes, so bytes that were read long ago are still
unconfirmed at the cut. Since a program that has seen the service's end sees no reset, that counts as a loss.

**Open.** No fix has been tried. `run` could ask for a receipt when the service's end arrives.

**Test.** `test_delivery.py::test_run_succeeds_if_the_host_of_an_answered_and_closed_connection_goes`, expected to fail.
