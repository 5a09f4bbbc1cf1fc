# `run` exits 1 if a host stops while a pool holds a closed connection

**Found by** a model tester who tried the fixes.

**How it showed.** A request was answered, and the server closed the idle connection. The host restarted, and
the next request worked. The program exited 0, and `run` 1.

**Cause.** `run` asks for no receipt until the program closes, so bytes that were read long ago are still
unconfirmed at the cut. Since a program that has seen the service's end sees no reset, that counts as a loss.

**Built, and removed.** `run` asked for a receipt if the program had not closed 200 ms after the service's end. But what follows a question waits for its receipt, and a new tester showed two harms
to an upload that goes on after the service has ended its direction. A backend that waits for a whole record never got the rest, so both sides hung. And with a busy backend the upload backed up in the
program's own socket, whose close dropped half of it. Both are worse than a false status.

**Fix.** A host sends [the offset that was read](../../confirmed-offsets.md) ahead of its answer and its end, unasked.

**Test.** `test_run_losses.py::test_run_succeeds_if_the_host_of_an_answered_and_closed_connection_goes` and `test_a_services_end_does_not_hold_up_an_upload`.
