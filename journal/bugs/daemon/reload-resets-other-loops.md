# A reload reset streams that it took nothing from

**Found by** a model's comparison of the manual's pages.

**How it showed.** SIGHUP is promised to leave streams alone. Unsharing a service reset its streams on all loops but the first. Later keys reset all of them.

**Cause.** The further loops removed the service at once.

**Fix.** They now drain it, and remove it when its streams have ended. If it is shared again meanwhile, each takes it up again then.

**What stays.** Later keys still end streams. A visitor must leave a session under superseded keys within two minutes, and cannot tell the owner's from a thief's.

The pages also disagreed on whether a second host takes visits. It must if both share, or if the first is unwell, since those are promised too. The promise now names both conditions.

**Test.** `test_loops.py::test_streams_on_every_loop_outlast_a_reload_that_unshares` failed without the fix.
