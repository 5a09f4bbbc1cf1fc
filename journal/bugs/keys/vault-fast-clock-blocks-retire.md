# A vault whose clock had once been years fast could not retire its address

**Found by** a model tester.

**How it showed.** After one `service sign` with a clock over 8.7 years fast, `service retire --out` said for years that keys can last 80000h at most.

**Cause.** A retirement is signed to outlast all that the ledger records, with no regard for the most that a file holds.

**Fix.** It is signed for that most, and the command prints the date as before.

**Test.** `test_key_limits.py::test_a_vault_whose_clock_was_once_decades_fast_can_still_retire`, which failed without the fix.
