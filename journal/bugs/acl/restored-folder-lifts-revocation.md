# A restored state folder lifted a revocation

**Found by** a model tester.

**How it showed.** A key joined the `clients` setting after a backup of the whole folder, and was revoked on another host. The restored host served it.

**Cause.** Against the old record the key seemed new, and so lifted the revocation that the first lookup found.

**Fix.** When a host first reads its record, its setting lifts only revocations that are in it. Any that a `revoke` confirmed is there, unless the record is old. For any other the host shuts the key out, and says so in `status`.

**Cost.** A model tester met that on a host which had only been off. It is a known issue, and the lesser fault.

**Test.** `test_an_old_record_does_not_make_the_setting_lift_a_revocation`, which failed without the fix.

**In 0.5.0** [no file lifts a revocation](../../only-revoke-travels.md#no-file-lifts-a-revocation), at a start or a reload.
