# `connect` and `run` exited 0 for a small upload that `receive` refused

**Found by** a model tester, in the journal.

**How it showed.** 2 kB against a limit of 1 kB got 413 and exit status 0. 3 MB got 413 and 1.

**Cause.** The receipt went by the site's socket, which one read had emptied.

**Fix.** The site counts what it has accepted: all that it has read, when it comes back for more or answers with no refusal. The receipt goes by that count. A refused `GET` or `HEAD` loses nothing, and is accepted.

**Cost.** The receipt for an upload's last bytes waits until the file is on the disk.

**Test.** `test_receipts.py::test_an_upload_that_receive_refuses_is_lost_and_its_refusal_arrives`.
