# The store's check could hang a relay, or delete a sound store

**Found by** a model's reading of the code.

**How it showed.** A relay waited for ever for a checker that stood still. And any `SIGXCPU` counted as damage and deleted the store: after 60 s whatever its size, or from another's limit.

**Fix.** The allowance is 60 s and 1 s for each 2 MiB, and the signal counts only if the checker has used over half of it. The relay waits while the checker's processor time grows.
After 5 s with none it goes on with no store, says so, and takes the finding at a later commit, without waiting again.

**Considered.** A fixed limit by the clock would start a relay with a slow disk and a large, sound store as if it had none. Killing the checker and trying again at each commit would stop the loop for 5 s each time.

**Cost.** Damage that makes LMDB spin holds up the start for longer: about 10 minutes for a file of 1 GiB.

**Test.** `LmdbStoreTest.IsKeptWhenTheChildThatChecksItIsKilled` and `ACheckThatStandsStillHoldsNothingUpAndCountsWhenItEnds`. No test spins for the whole allowance.
