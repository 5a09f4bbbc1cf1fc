# A starved middle took new work while others were idle

**Found by** a model developer, in a trace of `starved-machines`.

**How it showed.** A machine that was a quarter over its capacity held its relays' links for 3 s. Its visible relays refused nothing for the first 2 s, and nothing once the queue was short but standing.

**Cause.** A middle hop was refused only from 200 ms of lag, which suits a network where all are full.

**Fix.** It is refused from 25 ms, while other middles say that they have room. [The numbers](../../room-elsewhere.md).

**Cost.** `surge-small` served 3.5% fewer on four seeds. A lagging relay sends two polls a second.

**Tests.** `WaitingRoomTest.AShortQueueTurnsAwayMiddleHopsOnlyIfOthersHaveRoom`, and `RoomElsewhereTest`.
