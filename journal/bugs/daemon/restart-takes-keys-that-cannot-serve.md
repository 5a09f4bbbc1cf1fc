# `restart` succeeded onto keys that cannot serve

**Found by** a model tester.

**How it showed.** With keys of an earlier generation, or none for the present period, `restart` exited 0 and every visit then failed. 0.4.0 refused it.

**Cause.** [A service that is held back](failed-restart-supersedes-running-host.md) had caught up once it had a point. Nothing tried its keys.

**Fix.** A replacement makes the two checks of a reload: the generation must not fall, and the keys must cover the present.

**Test.** `test_replaced_process.py::test_keys_that_cannot_serve_fail_a_restart` failed without the fix.
