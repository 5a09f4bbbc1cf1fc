# After one bad answer, a host could keep every visitor from a working backend

**Found by** a model tester.

**How it showed.** The health page gave one 503 and then hung, while a download ran. New visitors were `busy` for as long as that lasted, and the host was healthy.

**Cause.** The hold after a bad answer lasted until the next answer or a verdict, and the download kept off the verdict. Only the hold for silence had a limit.

**Fix.** Both have the same limit of 10 s.

**Test.** `test_health.py::test_a_health_page_that_fails_once_and_hangs_keeps_no_visitor_out`, which failed without the fix.
