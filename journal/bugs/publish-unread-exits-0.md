# Open: `connect` exits 0 though a published server left its input unread

**Found by** a model tester who tried the fixes.

**How it showed.** A server behind `run --publish` ended its own direction, and died 1.5 s later with the
input unread. Without `run`, `connect` exits 1.

**Cause.** Not traced. By reading, the splice waits until the program's system has acknowledged the bytes, and
not until the program has read them, which takes socket diagnostics inside its namespace.

**Fix.** Not attempted.

**Cost.** None.

**Test.** `test_delivery.py::test_connect_fails_if_a_published_server_leaves_its_input_unread`, which is
expected to fail.
