# `restart` let a host dial without its proxy

**Found by** a model tester.

**How it showed.** A host had once been started with `--forget-route`. Its file later lost the proxy's line, and after `restart` it dialled relays directly.

**Cause.** `restart` repeated every argument.

**Fix.** It leaves that switch out.

**Not changed.** `forget-route = true` in a file holds for every start until it is struck out, as the switch does in a unit's command line.

**Test.** `test_a_restart_does_not_repeat_forget_route`.
