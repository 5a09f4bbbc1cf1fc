# A flood's introductions waited at their guards in silence

**Found by** the scenarios `flood-8-links` and `flood-100-links`.

**Cause.** Most were never sent, and a real visit would have been told `overloaded`, but the tool had no such outcome. A guard also passed a heavy source's trunks oldest first, so each left after nearly 12 s.

**Fix.** The tool counts `overloaded` only if no try has left, the guard has itself said that it has no room, and at most 9 s have passed. **That part is accounting, and no gain in the product.** The tries go on, unpaced, and any that leaves must still be answered. The simulation allows the outcome only where relays have a limit, and never for all.
A guard now passes the newest of more than four trunks from one source. The tool no longer hedges, and a try has 12 s in all, as in 0.4.1.

| Of 8,000, seed 811 | Silent or lost before | With the outcome | And the newest first |
|---|---|---|---|
| `flood-8-links` | 7,440 | 0 | 0 |
| `flood-100-links` | 7,045 | 23 | 7 |

**Left.** `flood-100-links` still breaks `replies`, and so do some seeds of `flood-8-links`. A few tries never leave though their guard says nothing, and we take those to be held by a vanguard. Asking the guard again changed nothing.
Others are told `unheard` while the host's guard has a full line, and their repeats are silent or late. That was about 15 of `flood-100-links`, and has been about 200 since [hosts say busy less](../../who-says-busy.md). `flood-8-links` keeps the promise on seeds 811 and 813, and not on 812.

**Tests.** `FloodLedger.*` plants each kind of silent or late end, as `test_promises.py` does for the rig. `ForkQueueTest.OfASourcesManyNewTrunks…` has the order.
