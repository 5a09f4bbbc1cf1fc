# A read-only disk was called "Address already in use"

**Found by** a model tester for operators.

**How it showed.** A host that was restarted on a disk that had gone read-only blamed its control socket's
address.

**Cause.** The failure to remove the old socket was dropped, and the failure of `bind` was shown.

**Fix.** The first failure is the one reported.

**Cost.** None.

**Test.** `test_unix_listeners.py::test_a_dead_socket_on_a_read_only_disk_is_not_called_in_use`.
