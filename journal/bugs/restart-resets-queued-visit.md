# `restart` resets visits that waited for a distant backend

**Found by** a model tester.

**How it showed.** Of 300 visits of 0.3 s each to a backend 50 ms away, 6 or 7 were reset as the drain ended. Their requests may have arrived. None was reset without a restart, or by 0.4.0.

**Cause.** A distant backend got one dial for each round trip, so its queue could outlast `--drain`. The old process went on confirming streams until its last moment, and cut the last.

**Fix.** A long queue is [dialled in batches](distant-backlog-resets.md). As a drain begins, the unconfirmed streams in any backend's queue are also sent elsewhere, if another instance may serve them.

**Test.** `test_distant_backends.py::test_a_replacement_resets_no_short_visit_that_waited_for_a_distant_backend` failed without the fix.
