# A host filled its own thin line, and left its guard

**Found by** `test_an_upload_over_a_thin_line_leaves_its_visitor_an_answer`, which failed once in 80 to 300 runs.

**How it showed.** While an upload filled a host's line of 256 kbit/s, the next connection got `timeout` at 29 s, where it was owed an answer or `busy`.
We ran the case 120 times, and read every socket's TCP state each second. The upload stood for up to 12 s, and four hosts left their guard for a moment.

**Cause.** There were two.

- The guard was late and carried under 100 cells a second, so the host tested a standby with a burst of echoes. It had dialled that standby behind its own queue, so the ping seemed prompt, and the
  burst was sized by a round trip of over a second. That put 490 kB each way on the line, for 15 s. The guard's connection lost packet after packet, and backed off. A silence of 6 s that covers the 29th second is a `timeout`.
- A frame of 16 cells takes over 0.5 s on such a line, so the guard seemed silent. Its second dial then had 0.5 s for two round trips through the full queue, while the standby had been allowed that for each.

**Fix.** Ten echoes must return promptly before the burst leaves, and it is sized by the quicker of the ping and the dial. If the standby's answer may have met the queue,
the second dial gets that long for each round trip, and time for one lost packet. A guard from which part of a frame has come meanwhile is not blamed.

| 120 runs, 30 at once | Before | After |
|---|---|---|
| The upload's longest pause | 12.1 s | 1.7 s |
| Runs with a pause of over 6 s | 6 | 0 |
| Hosts that left their guard | 4 | 0 |
| Uploaded in 30 s, on average | 459 kB | 580 kB |

**Wrongly guessed.** We had blamed BBR. It does repeat half of its packets in the first seconds, but it delivers meanwhile.

**Cost.** A slow guard is left one round trip later. One that dies on a loaded line is left up to 3 s later, if its standby is further away by half the queue.

**Left.** The connection still waits behind the session's first window, so it is `busy` and not served.

**Tests.** `ThinHost.NeitherLoadsItsOwnLineNorLeavesItsGuard` shows the first cause. The second showed only on real processes, so the end-to-end test now reads the host's log too.
