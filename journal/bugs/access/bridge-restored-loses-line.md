# A bridge restored from `keys/` had a new line

**Found by** the model tester for privacy, and those for operators and for use in the field.

**How it showed.** The restored bridge said that it was healthy, and none of its users could get in.

**Cause.** The transport's key, which the line names, was in `transport/`, outside `keys/`.

**Fix.** It is in `keys/transport/`. A start moves an earlier release's folder there, and warns if the bridge's
key is old and that folder is missing.

**Considered, and wrong guesses.** A rename would fail where `keys/` is on another disk, so each file is copied
and synced before the old folder goes.

**Cost.** Backups of `keys/` must be made again. A bridge's `keys/` must be writable, since obfs4proxy rewrites
its state at each start. An earlier release that is started on the folder makes a new line.

**Test.** `test_bridge_keys.py`.
