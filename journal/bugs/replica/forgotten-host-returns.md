# A restart brought back a host that had been given up

**Found by** a model tester.

**How it showed.** After `revoke --forget-silent` and a restart within 10 minutes, the next `revoke` failed as `unconfirmed`.

**Cause.** The descriptor still listed that run, and only memory said that it was given up.

**Fix.** The record stores such runs, until they are heard again. `revoke` waits for that write: at first it did not, and a model tester's kill lost it.

**Test.** `RevocationLimits.ARestartBringsBackAForgottenHostOnlyIfThatIsHeard`.
