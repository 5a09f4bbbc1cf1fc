# `check --keys` refused a name

**Found by** a model tester.

**How it showed.** It exited 2, with "bad address".

**Cause.** The command parsed its operand to compare it with the keys' address.

**Fix.** It asks the client to resolve it.

**Test.** `test_check_compares_the_keys_behind_a_name`.
