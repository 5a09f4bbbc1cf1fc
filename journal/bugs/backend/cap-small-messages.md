# Short messages passed a cap tenfold

**Found by** a model tester.

**How it showed.** Under 50 kB/s, 30 feeds of 20 lines a second made the host send 530 kB/s.

**Cause.** A read was charged its bytes, but each took a cell. The difference counted as overhead, of which at most half the cap is charged.

**Fix.** A read costs a cell at least. Lines then wait and share cells: the same feeds get all their content in 53 kB/s.

**Cost.** Such feeds fill a small cap, so their lines come in batches and new visitors are `busy`.

**Limits.** Short messages *from* visitors are each acknowledged in a cell, which the cap cannot hold back. That is [still open](visitors-messages-pass-cap.md).

**Test.** `CappedSession.ShortMessagesCostTheirCells` failed without the fix.
