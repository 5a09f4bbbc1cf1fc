# A cap on a host's bandwidth: tried at the links, and not shipped

**The problem.** A host on a metered or shared line cannot limit what it sends. Past such a limit it should be `busy`, and never silent.

**Tried:** `serve --bandwidth`, passed to the limit that a relay's `Links` already has. [The patch](host-bandwidth.patch) applies to 53d0e950.
One run of each load, for 20 s, on real processes: 24 relays on loopback, four clients, and a new identity for each visit. The machine was very busy, so the times are rough.

| Cap | Load | Payload sent | Outcome |
|---|---|---|---|
| 200 kB/s | 8 downloads, and a 2 kB visit each second | 154 kB/s | All 20 served, the slowest in 0.16 s. The downloads resumed 8 times |
| 200 kB/s | 10 visits of 100 kB a second | 61 kB/s | 15 `busy`. Of 185 admitted, one had finished 40 s after the load ended. 292 resumes |
| 50 kB/s | 20 visits of 2 kB a second | 1 kB/s | 8 served, 392 `busy`. **The host left its guard as late** |

Nobody met silence, but it fails twice over. The queue forms inside the host's link, so its echoes wait there too, and visitors' load moved a guard, which no origin's own traffic may do.
And sessions take the queue for a broken path, so resumes and refusals use up the cap. `Capacity` learns from how long stems take, and quiet cells pass the bulk, so it admits far more than the line can finish.

**Next, and untried:** leave the links alone, and meter reads from backends, in turns by session, beside `StreamGate`. Charge each new session its set-up, and have `Sessions::has_room` say no while the
meter is over a second behind. No queue then lies on any path. That needs `is_gated` to pass through two filters, and a rule that keeps a few endless downloads from making everyone else `busy`.
