# A vault restored by the guide gave too early an end for stolen keys

**Found by** a model tester.

**How it showed.** Keys were renewed for a year, and the vault was restored. `service sign --supersede` said that earlier keys ended in a month.

**Cause.** Every `sign` changes the ledger, but the guide said to copy it only after superseding or retiring.

**Fix.** The guide, and `sign` itself, say to back it up each time. A command that supersedes says what its dates rest on.

**What cannot be mended.** A vault restored from before a renewal is the same, byte for byte, as one that never made it. Renewing is offline, so nothing else has a record.
The seized host could publish its keys' end, but a thief would leave that out. The only safe bound is the longest renewal, 20,000 periods, which is nine years. So it stays a known issue: `test_a_restored_vault_knows_when_stolen_keys_end`.

**Test.** `test_later_keys_take_an_address_back_and_a_retirement_ends_it`.
