# A quick recovery that set time back froze the settled roster

**Found by** the model tester for the core.

**How it showed.** Time ran ahead, and a recovery entry set it back within a minute of an entry with a change. Running hosts
and clients learned of no new relay or handshake key, and went dark once the old keys were gone.

**Cause.** Changes wait in order for a time after their entry's. The first was now due far in the future, and held up the rest.

**Fix.** If a waiting change is later than the newest entry, the whole newest roster waits in place of them all.

**Test.** `SettledRosterTest.GoesOnAfterARecoveryEntrySetsTimeBack`.
