# Root's `run` left a process running if that had a network namespace of its own

**Found by** a model tester for clients.

**How it showed.** After `run -- sh -c 'unshare -Un sleep 20 & sleep 1'` had exited 0, the process still ran. Bubblewrap and browsers' sandboxes make such namespaces.

**Cause.** For root there are no process ids of its own to end, and the enclosure knew its processes only by their network namespace.

**Fix.** It goes by the user namespace, and all below that, which no process inside can leave.

**Test.** `test_run_leftovers.py`.
