# The ledger could lack a generation that was in use

**Found by** a model tester.

**How it showed.** Four `service sign --supersede` at once all made generation 1. And a retirement from a restored ledger ranked below keys that were signed since the backup, so a thief of those went on serving.

**Cause.** Nothing locked the ledger between reading and writing. A retirement went up by one generation.

**Fix.** The commands lock the identity key's file. A first retirement leaps over half of the generations that are left, which is 15 for most ledgers.

**Rejected.** `--supersede` cannot leap too: only 30 generations can be alive at once. Its host says `superseded` if the ledger was old.

**Left.** It says so only if the later keys still have a descriptor. Otherwise it serves, and visitors who remember the higher generation refuse it. They must, since its keys look just like stolen ones.
`StolenKeysInShortPeriods.KeysFromAnOldLedgerCanShutOutAReturningVisitor` is expected to fail.

**No bug.** `SERVICE.serial` is in no backup, but a list's serial is never below the clock, so it only matters if that is set back. Followers then refuse the list as older. `NAME.listed` is outside `keys/` on purpose: another host would take each difference for the operator's word.

**Test.** `test_signers_that_run_at_once_lose_no_generation`, `Signing.ARetirementFromAnOldLedgerOutranksKeysThatWereSignedSince`.
