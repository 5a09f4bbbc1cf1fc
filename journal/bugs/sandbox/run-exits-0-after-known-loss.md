# `run` exited 0 after a loss that it knew of

**Found by** a model tester, in the manual's list of exceptions.

**How it showed.** A connection was reset with bytes unread, while the program held it and never looked again. Or bytes were lost, and a SIGTERM ended the program later.

**Cause.** The first program was taken to have been told. In the second case all the past was forgotten, so that a server's stop would be no failure.

**Fix.** Both are doubts. The kernel does not say whether a program saw its reset, and the packaged unit already accepts 121.

**Aborts.** A close with `SO_LINGER` 0 wipes the kernel's counts, so what it dropped cannot be known, and to doubt every such close would doubt each program that gives up a download that way.
But bytes wait in the program's socket when ours is full. So it is a doubt if over 4 KiB came since an answer last went into the open socket
(`test_run_tells_of_bytes_that_its_programs_abort_dropped`). Doubting any unanswered byte was tried: a program that wrote `QUIT` and aborted then exited 121, though all was read.

**What stays.** A short write that Nagle's rule or a cork holds back leaves no trace (`test_run_tells_of_a_corked_write_that_its_programs_abort_dropped`, expected to fail).
And a proxy in front of a backend counts as the reader, since no host can see behind it.

**Cost.** A program that notices a reset and tries again exits 121.

**Test.** `test_run_losses.py::test_a_loss_before_the_programs_end_is_never_a_success`.
