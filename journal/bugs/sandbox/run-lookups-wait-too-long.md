# Under `run`, lookups waited 30 to 150 s

**Found by** a model tester. [The wait for a slow list](../client/stored-list-leads-to-withdrawn-address.md) brought both faults, so no release has them.

| How it showed | Cause | Fix |
|---|---|---|
| Of 600 threads that looked up one address at once, 332 waited 30 or 60 s, and not 5 | The name server's socket drops what overflows it, and `resolv.conf` had `timeout:30` | The timeout is 6 s. The file names the server three times, which with five attempts makes 90 s. The usual 5 s made 70, which a model tester found too short for a client's restart and then a hung publisher |
| With the client asleep or stopped, a name's lookup was silent for 150 s | `run` asked again for ever after any error, and logged none | It logs the error and answers SERVFAIL: at once for `asleep`, and otherwise after 20 s of failures |

**What that broke.** The more frequent repeats of 35 waiting lookups filled the queue, which then dropped every other name, as a model tester found. A full queue now drops the newest question of its fullest label: `test_nor_do_more_questions_for_that_list_than_run_keeps`.

**Not taken.** A larger socket buffer, which the machine's limit caps and a larger burst fills. NXDOMAIN would stop the resolver's repeats, but make a mail server bounce its mail.

**Cost.** A question that is dropped costs 6 s, against 5 in 0.4.0. A resolver that takes the timeout for its whole wait gives up on a slow list after as long.
An address that `run` has no number for still waits for a stopped client to return, now for 90 s. In a burst of lookups with the client stopped, or with it frozen, the failure can take 60 s and not 20.

**Tests.** `test_names.py::test_a_lookup_under_run_is_told_that_the_client_cannot_answer`, of which both cases failed without the fix. Only the file's text is tested for the burst, in `test_run.py`, since its fault is one of time.
