# No download from nginx survived a slow line or a cap

**Found by** a model tester.

**How it showed.** With nginx's defaults, 8 MB ended at 1.3 MB for a visitor on 160 kbit/s. On a host capped at 200 kB/s, nginx gave up on all of 12 visitors. With 2 Mbit/s up and no cap, it gave up on 13 of 14.

**Cause.** nginx gives up after a minute in which it could not write, and two things made such minutes.

- A session takes its first MiB at once, and then read nothing until nearly all of that had arrived. So it was after a line had slowed.
- On loopback the writer's buffer grows to 4 MB, and Linux wakes it only when a third has gone.

An uploader's program met both at the client.

**Fix.** A stream that waits for its line is read ahead, at a little under the rate at which its bytes arrive. Sockets that carry streams keep their writer's buffer small.
[steady-progress](../../steady-progress.md) has the options, a first fix that was taken back, the cost and the limits.

**Tests.** Without the fix, these failed: three of `SlowLine.*`, four of the six `SlowTransfer*`, and all of `test_steady_progress.py`.
