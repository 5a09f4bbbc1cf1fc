# `restart` resets visits that waited for a distant backend

**Found by** a model tester. It is still open.

**How it shows.** Of 300 visits of 0.3 s each to a backend 50 ms away, 6 or 7 were reset as the drain ended. Their requests may have arrived. None was reset without a restart, or by 0.4.0.

**Cause,** by reading. A distant backend now gets one dial for each round trip, so its queue can outlast `--drain`. The old process goes on giving turns and confirming streams until its last moment.
The new one serves those that are still unconfirmed then. Those just confirmed are cut.

**Built, and taken out.** 707a7360 sent the unconfirmed queue elsewhere as the drain began. A model tester showed that half of it then failed if the other instance was stopping too, was unwell, or lacked the service.
Untried: send it only to one that is known to serve.

**Test.** `test_distant_backends.py::test_a_replacement_resets_no_short_visit_that_waited_for_a_distant_backend` is expected to fail.
