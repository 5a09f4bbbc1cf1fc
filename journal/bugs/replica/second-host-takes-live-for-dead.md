# A second host took a live first host for dead

**Found by** the model tester for the core.

**How it showed.** The first host's guards had restarted, and it had mended one point of three. A second host with no `--take-over` served for a second, and its backend took 4 visits of 60.

**Cause.** "Gone" from most points counted as death, and ended the knock that was still on its way. A quiet host leaves two points unmended for minutes.

**Fix.** A host waits for every knock, within its 3 s.

**Cost.** A restart waits those 3 s if one of its old points is silent.

**Test.** `Successions.AHostWithOnePointLeftIsNotTakenForDead`.
