# An answer that a reset followed was cut for a steady reader

**Found by** a model tester for clients.

**How it showed.** A backend reset once the host had acknowledged its whole answer. A visitor who read 50 kB/s got 127 of
300 kB, and one who read 20 MB/s got 29.3 of 30 MB.

**Cause.** The host gave up as soon as it had no credit. And the client [waited 2 s](backend-resets-no-reply.md) for
progress, which the kernel shows only in steps of 128 KiB or more.

**Fix.** Both wait 10 s for each step.

**Considered.** With no limit, a visitor who is blocked in a write would never hear of the reset.

**Cost.** A stalled reader is reset 10 s late, or 20 s if over a window is unread.

**Slower readers.** One under about 32 kB/s still lost the tail, and saw the reset. The client now counts each read of a program that uses its proxies from the same machine.
That cures an answer which fits the stream's window, of 1 MiB or more.

**Since 0.5.0** a reader has no time limit: see [resets behind bytes](../../resets-behind-bytes.md).

**Test.** `SlowReader.*`, and `test_endings.py::test_what_a_reset_follows_outlasts_its_readers_pause_on_every_way`.
