# `publish` across a rollover answered with an old acknowledgement

**Found by** a model tester for the core, in 2 of 695 recorded publishes. 0.4.0 has it too.

**How it showed.** Two hosts shared an address. A `publish` on one was under way as the period ended. It gave the new period, and the revision that the other host had had acknowledged before the request. No fetch went back.

**Cause.** Only the present period's descriptor had to be the host's own. For the next period it adopted the other host's, and the answer came from whichever period was present by then.

**Fix.** While a `publish` waits, an adopted descriptor of the present period is sealed anew.

**Cost.** Such a `publish` takes one more round of requests.

**Test.** `Publisher.ARevisionAskedForAcrossARolloverIsNotAnotherHostsOldOne`.
