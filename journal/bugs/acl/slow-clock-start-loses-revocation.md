# A host that started with a slow clock lost a revocation

**Found by** a model tester.

**How it showed.** A client was allowed on one host, and then deleted on another, which started 3 minutes slow. The first went on serving it.

**Cause.** The revocation was stamped by the machine's clock, and so passed for older than the `allow`.

**Fix.** Once network time is known, a revocation of this run that is stamped before the run began is stamped again.

**Test.** `ClientRecord.ARevocationFromASlowClock…`, which first asserts what happens without the correction.

**In 0.5.0** [no clock orders revocations](../../only-revoke-travels.md), and that correction is gone.
