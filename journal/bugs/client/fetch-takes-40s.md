# A fetch at a starting client could take 40 s

**Found by** the second model tester for the core.

**How it showed.** A client started 10 s before its line came up, and three seats were dead. `no_quorum` came after 35 s, where 25 are promised.

**Cause.** A fetch waits up to 15 s for its client to be ready, and its lookup then had the whole 25 s.

**Fix.** The wait counts towards the lookup's time.

**Considered.** A timer in the fetch would cut the lookup short of its last step, in which it may still give the last period's descriptor.

**Cost.** Such a lookup may have as little as 10 s.

**Later.** A fetch whose own line died said `no_quorum`. It looked at its own path only at its end, when the client had gone on to a guard of which it knew nothing yet. It now looks every second, as a visit does.

**Test.** `Fetch.CountsTheWaitForItsClientTowardsItsTime`.
