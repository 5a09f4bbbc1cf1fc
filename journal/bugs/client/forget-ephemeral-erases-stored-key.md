# Forgetting an ephemeral client key erased the stored one too

**Found by** a model tester.

**How it showed.** `client key ADDRESS --ephemeral`, and then `--forget`, left the client with no key, though it had had a stored one. Nothing could bring that back.

**Cause.** `--forget` erased every key for the address, and not the one in use.

**Fix.** It erases the key in use, and says if a stored one is left. A key that is both held and then stored is no longer held.

**Beside it.** While an ephemeral key is held, plain `client key` prints that and stores nothing. That is right, since such a key must never reach the disk, but it now says so.
`--export` ignored `--json`. And a new ephemeral key reset streams at their next resume, as [forgetting one](forget-cuts-open-stream.md) did.

**Test.** `tests/e2e/acl/test_client_keys.py`.
