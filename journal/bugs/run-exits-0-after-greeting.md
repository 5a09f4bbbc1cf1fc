# `run` exited 0 though a greeting cut its program's upload

**Found by** a model tester who tried the fixes, and one for clients.

**How it showed.** A program wrote 1 MB and exited without reading the backend's greeting. A tenth arrived,
and then a reset. `run` warned, and exited 0. So it did if the program had read the greeting, and the host was stopped.

**Cause.** `run` counted a stream as lost only if the service had never sent a byte, and only after the program's exit.

**Fix.** A splice notes how much it had passed on when the last answer came. One short reply to a
long upload is no answer if it is left unread. What follows an answer, if over 4 KiB, is lost unless a receipt comes. If the program's side resets with over 4 KiB unanswered, that counts whenever it happens, since the program
cannot hear of it. A shorter rest is handed to the client ahead of the reset. After a clean end the reset waits 5 s for the receipt.

**Considered.** Counting every reset would fail each `curl | head`, and TLS and SSH, which sign off with a few bytes
and close without reading. Turning the reset into an end, to get a receipt, would make an aborted upload look whole.

**What failed.** Forgiving a farewell only after the service's clean end made `run -- psql` exit 1: PostgreSQL hangs up with TLS's
farewell unread, which is a reset. Counting every receipt that took 5 s failed `curl | head` on a thin line, and doubting every short reply
failed a `POST` whose answer's body was left unread.

**Cost.** The upload is still cut, as over plain TCP. A program that aborts a large upload on purpose makes `run`
exit 1, and so does one that leaves a part of a short, single reply to it unread. The test of an abandoned download read one byte, and met that in 4 runs
of 30 under load. It now reads 10,000, and the one byte is the expected failure `test_run_succeeds_if_its_program_gives_up_a_download_at_its_first_byte`.

**Still open.** Once the service has answered, two losses go unseen, as over TCP: a last message of up to 4 KiB, and an upload that a
later answer crosses. `run` sees the same bytes and the same reset when `psql` signs off, or a download is given up.

**Test.** `test_delivery.py::test_run_fails_if_a_greeting_cuts_the_upload_of_a_program_that_has_ended`,
`test_run_tells_of_an_upload_that_is_lost_after_a_greeting`, `test_run_succeeds_if_its_program_gives_up_a_download`,
`test_run_succeeds_if_its_programs_farewell_meets_a_reset`, and the expected failure `test_run_fails_if_a_second_answer_cuts_an_upload`.
