# One colour's guard could steer a host behind the other

**Found by** a model, by reading (a25).

**How it showed.** The amber guard could hold back a host's roster and time, which visitors behind the blue one could
see. The blue guard saw the host turn to it when the amber one stalled. And by answering slowly, either could lower
the limit on joins for every service.

**Cause.** A host had one follower, and one `Admission`.

**Fix.** It follows a guard of each colour at all times, and takes each entry from the quicker. A follower no longer
reopens its order because an entry was known already. Each colour has its own `Admission`.

**Cost.** A host's roster traffic doubles, and after a long absence it fetches two snapshots. `most_joining` is the
sum of two limits.

A client did the same [later](../guard/colours-share-a-follower.md).

**Test.** `OriginTest.NeitherGuardCanHoldBackAHostsRoster`. `ColourLimits.*`.
