# `usable` was true with no directory up

**Found by** the model tester for operators.

**How it showed.** Every visible relay was marked down, and visits failed.

**Cause.** It asked only for a ring and for guards.

**Fix.** It needs k of the ring's members to be up.

**Cost.** None.

**Test.** `test_council.py::test_usable_needs_live_directories`.
