# `run` exited 0 though a greeting cut its program's upload

**Found by** a model tester who tried the fixes, and one for clients.

**How it showed.** A program wrote 1 MB and exited without reading the backend's greeting. A tenth arrived,
and then a reset. `run` warned, and exited 0. So it did if the program had read the greeting, and the host was stopped.

**Cause.** `run` counted a stream as lost only if the service had never sent a byte, and only after the program's exit.

**Fix.** A splice notes how much it had passed on when the last answer came. What follows is lost unless a receipt
comes. If the program's side resets with over 4 KiB unanswered, that counts whenever it happens, since the program
cannot hear of it. A shorter rest is handed to the client ahead of the reset. After a clean end the reset waits 5 s for the receipt.

**Considered.** Counting every reset would fail each `curl | head`, and TLS and SSH, which sign off with a few bytes
and close without reading. Turning the reset into an end, to get a receipt, would make an aborted upload look whole.

**Cost.** The upload is still cut, as over plain TCP. A program that aborts a large upload on purpose makes `run`
exit 1. As over TCP, two losses go unseen: a last message of up to 4 KiB that meets a reset after an answer, and bytes that
are still on their way when the program has read a later answer.

**Test.** `test_delivery.py::test_run_fails_if_a_greeting_cuts_the_upload_of_a_program_that_has_ended`,
`test_run_tells_of_an_upload_that_is_lost_after_a_greeting`, `test_run_succeeds_if_its_program_gives_up_a_download`.
