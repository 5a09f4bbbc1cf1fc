# A refusal file undid an `allow` that was made under 0.5.0

**Found by** a model tester. It came with [that file](killed-on-full-disk-readmits.md), and was never released.

**How it showed.** A `revoke` met a full disk, and was repeated with success. The host went back to 0.5.0, allowed the client, and was upgraded again. It then shut the client out.

**Cause.** Only `allow` removed `NAME.refused-HASH`, and 0.5.0 does not know it.

**Fix.** The host removes it as soon as its record is stored, in that run or the next.

**Left.** A host that goes back while its disk is still full keeps the file. That fails shut.

**Tests.** `StoredRevocation.LeavesARefusalFileOnlyUntilTheRecordIsStored` and `StoredRevocation.TakesThePlaceOfTheRefusalFileThatAKilledRunLeft`.
