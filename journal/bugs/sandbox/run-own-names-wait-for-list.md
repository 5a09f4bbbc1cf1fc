# Under `run`, a slow list held up every name

**Found by** a model tester.

**How it showed.** While one lookup waited for a list's first fetch, the user's own names failed too.

**Cause.** The name server asked the client about one name at a time.

**Fix.** It asks about one for each list or name, and 16 at most.

**Test.** `test_a_slow_list_holds_up_no_other_name_under_run`, which failed without the fix.
