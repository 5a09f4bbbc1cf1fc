# A new client with a fast clock could follow what a thief had published ahead

**Found by** a model tester, by reading.

**How it showed.** In a test of lookups: with a clock 2 h fast, a quorum lookup gave the next period's descriptor, which the owner had not yet replaced.

**Cause.** Only a visit's first lookup kept to the present period. It also left that on silence, or on one seat's word that the period was over.

**Fix.** Every lookup but a fetch keeps to it, until two directories say that it is over or a quorum has nothing.

**Cost.** A client whose time lags by a period, with the authorities down, cannot visit a service whose old seats and spares are all silent.

**Test.** `LaterKeys.AFastClockDoesNotLeadToWhatWasPublishedAhead`.
