# A session that had ended went on making visits

**Found by** a model tester for the core, from a lead in the code.

**How it showed.** A reader paused with a whole answer unread, and the host died. The client made a visit each
second for as long as the pause lasted.

**Cause.** A session reports its end only when its last socket is written out, and its owner went on trying to
resume until then.

**Fix.** A session that ends tells its owner at once to stop looking. A stream that needs no more of the line
no longer starts a search at all.

**Cost.** None.

**Test.** `Resume.AnEndedSessionSeeksNoCircuitWhileItsReaderPauses`.
