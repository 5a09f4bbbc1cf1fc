# `share` said "sent" for a download that a kept proxy connection dropped

**Found by** a model tester for clients.

**How it showed.** A visitor's socket took 130 of 200 kB and was closed. The log said "sent", with no warning. A library service's flush rested on the same receipt.

**Cause.** The exchange gave the connection back as soon as the kernel had the response, and from then on called it delivered.

**Fix.** It keeps the connection until the application's system has acknowledged the response. The next request carries that acknowledgement, so it does not wait.
If the stream ends first, the connection still goes back, and its reader loses nothing.

**Cost.** A reader that pauses in a response's last 256 KiB keeps its stream meanwhile, as it does earlier in the response.

**Test.** `HttpEnding.AResponseIsNotDeliveredUntilTheKeptConnectionHasTakenIt`, and `test_endings.py::test_share_tells_what_became_of_a_download`.
The first fails with the fix undone, and the second on 0.4.0.
