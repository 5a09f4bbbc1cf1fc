# A sleeping client left requests unanswered

**Found by** model testers for clients and for users. The last two rows were found by reading.

**Cause.** Sleep stops the clock, and with it every time limit and every poll.

| How it showed | Fix |
|---|---|
| A connection that waited for its reply got none until `wake`, and then `busy` for a dead host | Sleep fails every waiting call, in the daemon as in the library |
| The first SOCKS `RESOLVE` hung, and a lookup inside `run` failed after 15 s | They polled for the disk to store fresh numbers. The write now wakes them, and a sleeping client lends numbers |
| So did `check`, `fetch` and any other control request wait | Those that a sleeping daemon would refuse are answered `asleep` |
| The library gave `LH_ASLEEP`, which invites a repeat, though the request had left early | Such a call gets `rendezvous_failed`, like any other that is lost after it was sent |

**Test.** In `test_sleep.py`, `test_sleep_answers_what_is_under_way`, `test_a_sleeping_client_resolves_its_first_name` and `test_a_program_under_run_hears_that_its_client_is_asleep`.
For the library, `Streams.ADialWhoseRequestHasLeftIsNotToldThatNothingWasSent`.
