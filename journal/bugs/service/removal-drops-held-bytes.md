# Removing a service drops what its backend has not read

**Found by** a model developer.

**How it showed.** A visitor had sent 200 kB and ended its stream. After `service remove`, the slow backend got 5,672 bytes.

**Cause, as read.** A host that stops waits for its backends to read, until its drain's deadline. A removal does not. See [how a session ends](../../one-way-to-end.md).

**Open.** No attempt has been made yet.

**Test.** `test_open_removal.py::test_removing_a_service_drops_no_byte_that_had_arrived` is expected to fail.
