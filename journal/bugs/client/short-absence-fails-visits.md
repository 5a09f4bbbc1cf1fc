# A host that paused for 11 s failed its visits

**Found by** a model tester.

**How it showed.** In a network of 60 relays a host was paused for 11 s, and five visits that began then all ended as `timeout`. 0.3.0 served three, and told two `busy`.

**Cause.** A visit gave up a silent host at 7.9 s: see [verdicts](../../verdicts.md#an-error-within-8-s). With a longer wait, two of the five were `busy`, as with 0.3.0.
The host wakes to five stale hellos at each point, takes them for a crowd, and says for 2 s that it is full. A visit that is older than 7.5 s ended at its first `busy`.

**Fix.** While a point has the host's circuit and hears nothing on it, the visit waits 14.9 s. When such a host first speaks again, it gets 5 s before `busy` is final. Both wait for the start of `fixes1`.

**Cost.** 0.4.0 promised an error within 8 s for a dead *or silent* host. That now holds only once its circuits have broken, as when its process ends. A frozen or cut-off host takes 15 s,
which is what 0.3.0 promised for all, and 0.4.0 for small networks. Such a visit still costs under three good ones.

**Why not both.** At 8 s, a host that will go on at 11 s and one that is frozen for good have sent the same: nothing. `busy` at 8 s would be false of the second.
The guard could tell a paused process from a dead machine, by TCP's acknowledgements, but to pass that on would let a visitor watch the host's link. It would not tell a pause from a freeze either.

To confirm the connection at 8 s and deliver late would be a success without the host's word. So every answer at 8 s breaks some promise, and so does none.
Likewise no visit can both meet a host that returns at 15 s and have its error within 15 s. And a killed host cannot be `offline` before its lease ends, since its points see the same of a live one that has lost its guard.

**Left.** A host whose circuits all *break*, and which returns after 8 s, still fails those visits. It looks like one that was killed.

**Tests.** `PausedHost.*`. Three tests of `VisitTest` and two rows of `Verdict.Table` now expect the longer wait.
The lost promise of 8 s is a known issue: `PausedHost.CanKeepAVisitWaitingForOverEightSeconds`.
