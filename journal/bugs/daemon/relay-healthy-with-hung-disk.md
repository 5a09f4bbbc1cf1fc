# A directory with a hung disk said that it was healthy

**Found by** the model tester for operators.

**How it showed.** It missed 12 publishes of 12, and `status --check` exited 0.

**Cause.** Only hosts probed their disks.

**Fix.** Relays do too, on the thread that writes their store.

**Cost.** A relay's `status` takes a sync, and waits up to a second for it.

**Test.** `test_node_health.py::test_a_relay_with_a_hung_disk_is_unwell`.
