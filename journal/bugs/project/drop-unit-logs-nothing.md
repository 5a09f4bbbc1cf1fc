# The packaged tip drop logged nothing, even as it died

**Found by** a model tester.

**How it showed.** With its key lost it exited 2, and its reason went nowhere.

**Cause.** `StandardError` follows `StandardOutput` by default, and that was `null`.

**Fix.** The unit sends standard error to the journal. That is safe only because [the log has nothing of a visit](../drop/log-has-time-of-a-source.md).

**Test.** `test_package.py::test_the_journal_gets_the_drops_log_and_not_its_list_of_tips`, which failed without the fix.
