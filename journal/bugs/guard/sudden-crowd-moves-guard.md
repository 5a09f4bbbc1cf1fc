# A sudden crowd made a host leave a guard that was fast enough

**Found by** a model developer, once in 12 runs on real processes.

**How it showed.** 30 downloads began at a quiet host behind a guard with `--bandwidth 300kB/s`, and it logged "a guard carries too little". At 200 kB/s that took 4 runs of 6. Visitors must never move a guard.

**Cause.** The host left a late guard that carried under 100 cells a second, and that count was too low in two ways. Both are as in 0.4.0.

- It was an average over 2 s, and the verdict falls after 1.5 s. In the traces it read 27 to 55 at the first late echo in nine runs of ten, where the guard can send 285.
- Cells towards the guard counted only once it gave credit for them. A join's few cells earn none, and a window that shrinks earns half.

**Fix.** The link keeps the backlog that a guard of 100 cells a second would have, from every cell sent or received. A late echo counts only if that backlog does not explain it.
On real processes, none of 14 runs at 200 kB/s then moved the guard. Nor did any of 48 simulated ones at 150 and 200 kB/s, with 10 to 100 downloads.

**Cost.** The backlog is capped at 5 s, so a busy host stays about that long with a guard that has become slow.

**Left.** Whoever knows a guard can load it from elsewhere, until the host's share is under the floor.

**Test.** `LimitedGuard.ASuddenCrowdAtAQuietHostDoesNotMoveIt`, which fails without the fix.
