# Open: `run` exits 0 though a greeting cut its program's upload

**Found by** a model tester who tried the fixes.

**How it showed.** A program wrote 1 MB and exited without reading the backend's greeting. A tenth arrived,
and then a reset. `run` warned, and exited 0. Since `run` stays for its receipt, a message of 100 bytes now
mostly ends in a reset too, where it used to end cleanly.

**Cause.** The greeting meets a closed socket, as it would over plain TCP, and the splice passes the reset on.
`run` counts a stream as lost only if the service never sent a byte.

**Fix.** The short message is mended: once a sender has ended cleanly, its reset waits for the receipt, for 5 s at most. The long one
is not. Its own kernel drops what is unsent, so all that `run` could do is exit 1, and it cannot tell that from a download that
the program gave up.

**Cost.** None.

**Test.** `test_delivery.py::test_run_fails_if_a_greeting_cuts_the_upload_of_a_program_that_has_ended`, which
is expected to fail.
