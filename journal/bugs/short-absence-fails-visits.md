# Open: a host that pauses for 11 s fails its visits

**Found by** a model tester.

**How it showed.** In a network of 60 relays a host was paused for 11 s, and five visits that began then all ended as `timeout`. 0.3.0 served three, and told two `busy`.

**Cause.** A visit to a silent host is promised an error within 8 s, where 0.3.0 promised 15: see [verdicts](../verdicts.md#an-error-within-8-s).

**Why no fix keeps the promises.** At 8 s, a host that will go on at 11 s and one that is frozen for good have sent the same: nothing. So a visit cannot wait for the first and fail the second.
Nor may it say `busy`, which is never said of a host that has been silent for 6 s. Only a longer promise would serve these visits. That is one wait in `verdict`, for a deserted host.

**Test.** `Visit.AHostThatPausesFor11SecondsCanFailIt` is expected to fail.
