# `run` outlived a failed program for as long as a backend did not read

**Found by** a model tester who tried the fixes.

**How it showed.** `curl -m 3` gave up on a frozen web server, and on a feed that only writes. `run` was still
there after 100 s.

**Cause.** A receipt [waits for a local backend's reading](publish-queue-gives-receipts.md), and `run` waited
for it without a limit, even when its status no longer depended on it.

**Fix.** After a program has failed, `run` waits 60 s at most for services, and logs what that loses. Visitors of a
published port keep their own limit.

**Cost.** What a failed program sent is cut off if a service takes over 60 s more to read it, even a steady one.

**After a program that succeeded,** `run` at first still waited without a limit, since its status rests on the receipt. It now exits 121 an hour after the client has taken the last byte, which loses nothing: the stream's reset waits behind its bytes.
While some are still in `run`'s own sockets it goes on waiting, as any writer does for a reader that has paused. A first version counted the hour from the program's end, and so gave 121 for a late reader that was just about to finish.

**Test.** `test_run_waiting.py::test_run_ends_if_its_program_fails_and_a_backend_never_reads` and `test_run_hangs.py::test_run_ends_if_a_backend_never_reads_unless_that_would_lose_bytes`.
