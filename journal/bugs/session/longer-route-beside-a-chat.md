# Open: a longer route slows a transfer beside a chat

**Found by** a model tester.

**How it shows.** On real processes, a download fills an idle line of 8 Mbit/s, and its session also echoes 200 bytes four times a second.
The round trip to the guard then grows from 50 to 400 ms, with no new address. Each row is one run, on a busy machine.

| | Mbit/s in each 10 s afterwards, from about 6.5 |
|---|---|
| 0.5.0 | 1.3, 1.0, 1.1, 1.3, 1.3, 1.6 |
| 0.5.0, after several resumes | 1.3, 0.6, 0.6, 0.4, 0.3 |
| 0.4.1 | 1.3, 2.6, 4.9, 5.1, 4.9, 4.5 |
| 0.5.0 with no chat | 1.5, 3.3, 5.3, 5.5, 4.8, 4.7 |
| 0.5.0, with a route that grows only to 150 ms | 3.8, 5.9, 4.9, 4.9, 4.4, 5.2 |
| 0.5.0, with the long route from the start | 6.0, 6.2, 5.9, 5.7, 5.2, 5.6 |

No byte is lost. The chat's p95 is 1.1 s, where 0.4.1 has 2.2.

**Cause,** by reading. `SendWindow` never raises its least round trip. It excuses the rest as others' delay, which it forgets by a sixteenth in each round.
Beside a conversation the rounds are half as long and the queue that it allows is 50 ms, so that delay soon passes for a queue again, and the window is cut.

**No cure was tried.** It was found on the day of the release, costs only speed, and every figure of [the window](../../delay-window.md) would have had to be taken again.

**Test.** `Windows.ALongerRouteCanSlowATransferBesideAChat` is expected to fail. It gets about half of the path's rate.
