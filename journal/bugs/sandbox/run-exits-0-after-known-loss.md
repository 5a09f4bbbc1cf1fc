# `run` exited 0 after a loss that it knew of

**Found by** a model tester, in the manual's list of exceptions.

**How it showed.** A connection was reset with bytes unread, while the program held it and never looked again. Or bytes were lost, and a SIGTERM ended the program later.

**Cause.** The first program was taken to have been told. In the second case all the past was forgotten, so that a server's stop would be no failure.

**Fix.** Both are doubts. The kernel does not say whether a program saw its reset, and the packaged unit already accepts 121.

**Aborts.** A close with `SO_LINGER` 0 wipes the kernel's counts, and to doubt every such close would doubt each program that gives up a download that way.
Doubting any unanswered byte was tried: a program that wrote `QUIT` and aborted then exited 121, though all was read. 0.4.1 doubted an abort after over 4 KiB with no answer, and so exited 0 when a cork or Nagle's rule had held back a short write.

One count outlives the wipe, shifted: the notice's `tcpi_notsent_bytes` is the unsent bytes, plus the widest window that the peer ever offered, plus 2. On plain sockets under Linux 7.3:

| The program | That count, less 2 | Its last window |
|---|---|---|
| Connects and aborts | 65,483 | 65,483 |
| Corks 1 byte first | 65,484 | 65,483 |
| Asks, reads, writes `QUIT` and aborts | 65,536 | 65,536 |
| Corks 1 byte after that | 65,537 | 65,536 |
| Uploads 1 MB, reads an answer and aborts | 529,408 | 529,408 |

The two were equal in all 9 cases with nothing held back, and differed in the 3 with a corked byte. The widest window is no less than the last, so equality proves that nothing was dropped. Anything else is a doubt.
That replaces the rule of 4 KiB. No manual describes the sum, but a kernel that changed it would give doubts, and no false success.
A seccomp filter that ignores `SO_LINGER` was considered. It would make an aborted upload look whole.

**What stays.** A proxy in front of a backend counts as the reader, since no host can see behind it.

**Cost.** A program that notices a reset and tries again exits 121. So does one that aborts while `run`'s window is narrower than it has been.

**Test.** In `test_run_losses.py`: `test_a_loss_before_the_programs_end_is_never_a_success`, `test_run_tells_of_bytes_that_its_programs_abort_dropped` and `test_run_tells_of_a_corked_write_that_its_programs_abort_dropped`.
