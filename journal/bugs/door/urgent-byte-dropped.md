# A byte that was sent as urgent vanished

**Found by** a model tester for connectors.

**How it showed.** `ab`, `X` with `MSG_OOB`, and `cd` arrived as `abcd`, with a clean end.

**Cause.** Without `SO_OOBINLINE`, a read passes over that byte.

**Fix.** Every TCP socket that we dial or listen on has the option.

**Cost.** The mark is not carried, so a reader that expects the byte out of band finds it in line.

**Test.** `test_local_ports.py::test_an_urgent_byte_leaves_no_gap_either_way`.
