# A restart was called safe while two others could not reach each other

**Found by** a model tester of the operator's tools.

**How it showed.** A firewall parted B and C. A was told that its restart was safe, and the roster stopped with it.

**Cause.** A status did not say whom its sender hears.

**Fix.** It does, and a restart is safe only if a quorum of the others each hear a quorum.

**Cost.** Two bytes in a status.

**Test.** `test_council.py::test_a_restart_is_not_safe_while_two_others_cannot_talk`.

That word came with the next status, up to 3 s after a newcomer had begun to vote. It is now sent at once. It still comes after the newcomer's own, so the founding
test allows it 8 s, and cannot ask for it in the same instant.
