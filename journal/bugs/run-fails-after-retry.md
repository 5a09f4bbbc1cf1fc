# `run` exited 1 though its program sent a lost request again

**Found by** a model tester who tried the fixes.

**How it showed.** A server closed an idle connection while wget's next request was on its way. wget read the end, asked again on a new
connection, and exited 0. `run` exited 1. It is new with [the rule of receipts](run-exits-0-after-greeting.md).

**Cause.** The request really was lost, and these two histories look alike:

1. A program writes a request, reads the service's end, closes, and sends the request again.
2. A program writes a message, reads the service's end, closes, and takes the message for delivered.

**Tried.** Counting a program as told while it has the connection open passed the first if it was slow to close, and exited 0 for the second. The same tester reported that as
lost data.

**Fix.** The histories differ later: in the first, the same bytes go out again. A loss is forgiven if all of these hold, which show a program that missed an answer and dealt with that:

- The service had answered on that connection before, and the program still had it open at the service's end.
- The program then opens a new connection to the same port, and begins it with exactly what it had written since the service last spoke, under 16 KiB.
- The service answers that. The new connection needs its own receipt.

**Still open.** Over TLS the repeat has other bytes. Nor does a repeat count on a connection that was already in use. Forgiving on any new connection would exit 0 for a loop that sends
one message on each, and loses one.

**Cost.** `run` copies up to 16 KiB of each request. A program that means to send the same request twice, and ignores a missing answer, is taken for one that repeats it.

**Test.** In `test_delivery.py`: `test_run_succeeds_if_its_program_repeats_a_lost_request`, `test_only_an_answered_repeat_makes_up_for_a_lost_request`,
`test_a_services_end_does_not_tell_a_program_of_a_loss`, and the expected failure `test_run_succeeds_if_its_program_repeats_a_request_over_tls`.
