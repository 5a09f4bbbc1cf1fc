# A node that had been off for a day went to a standby guard

**Found by** a model tester who tried the fixes.

**How it showed.** A client with a roster of 26 hours ago linked to further relays, with both its guards up.

**Cause.** The fix of [guard-without-its-key](guard-without-its-key.md) leaves a guard that turns a trunk
down. The stored roster had a key that the guard had rightly erased.

**Fix.** That counts only for a trunk that was begun after a source had answered with the roster.

**Cost.** None.

**Test.** `test_keeping_pins.py::test_keys_that_changed_while_a_client_was_off_move_no_guard`.
