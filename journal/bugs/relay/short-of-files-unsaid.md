# A relay that turned users away for want of files was healthy

**Found by** a model tester.

**How it showed.** With 72 files each, 11 of 28 relays hung up on new users, and none said why. A new client that drew three of them in one colour stayed cut off, and blamed its own line.

**Cause.** `Links` refused with a bare hang-up, and the relay's status did not ask it.

**Fix.** The relay is unhealthy while it is that full, and names the limit. A node blames its own line only if no guard of the other colour has a link either.

**Open.** It stays cut off: the roster calls such guards up, and pins change only on the roster's word.

**Test.** `test_relay_limits.py::test_a_guard_that_has_no_file_for_another_user_says_so`, which failed without the fix.
So did `test_full_guards.py::test_a_client_whose_guards_have_no_file_for_it_does_not_blame_its_own_line`.
