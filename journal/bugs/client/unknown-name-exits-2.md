# An unknown name passed for a usage error

**Found by** a model tester.

**How it showed.** `check`, `fetch` and `browse` exited 2, and `connect` 1.

**Cause.** They treated it as a malformed address. But the same command works once a list has the name.

**Fix.** All exit 1.

**Test.** `test_names.py::test_an_unknown_name_is_no_usage_error`.
