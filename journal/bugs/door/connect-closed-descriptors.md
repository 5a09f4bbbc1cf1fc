# `connect` hung if its standard output was closed

**Found by** a model tester for clients.

**How it showed.** With `>&-` it never ended, and with `<&-` it said that the stream was cut.

**Cause.** The event loop's own files took the free numbers.

**Fix.** It says which is closed, and exits 1.

**Considered, and wrong guesses.** Opening `/dev/null` in their place would drop the answer and exit 0.

**Cost.** None.

**Test.** `test_receipts.py::test_connect_names_a_standard_stream_that_is_closed`.
