# A write that another thread ended gave an error, though a part was delivered

**Found by** a model tester for connectors.

**How it showed.** `lh_shutdown` came while an `lh_write` of 64 MB waited. The write gave `LH_MISUSE`, and the backend got 2 MB and a clean end.

**Cause.** The write looked for the end after each wait, and forgot its count.

**Fix.** It returns the count, as it does when its time runs out. After `lh_close` it still gives `LH_CLOSED`, as every waiting call must.

**Test.** `WaitingWrite.SaysHowMuchItTookIfAnotherThreadEndsTheStream`.
