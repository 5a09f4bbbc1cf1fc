# Open: `run` exits 1 though its program sent a lost request again

**Found by** a model tester who tried the fixes.

**How it showed.** A server closed an idle connection while wget's next request was on its way. wget read the end, asked again on a new
connection, and exited 0. `run` exited 1. It is new with [the rule of receipts](run-exits-0-after-greeting.md).

**Cause.** The request really was lost, and these two histories look alike:

1. A program writes a request, reads the service's end, closes, and sends the request again.
2. A program writes a message, reads the service's end, closes, and takes the message for delivered.

**Tried.** Counting a program as told while it has the connection open passed the first if it was slow to close, and exited 0 for the second. The same tester reported that as
lost data. `run` now exits 1 for both.

**Test.** `test_delivery.py::test_a_services_end_does_not_tell_a_program_of_a_loss`, and the expected failure
`test_run_succeeds_if_its_program_repeats_a_request_that_met_a_close`.
