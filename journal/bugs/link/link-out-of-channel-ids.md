# A link that ran out of channel ids was never replaced

**Found by** a reading of the code.

**How it would show.** After two thousand million channels, every new circuit to that peer would fail while the link lasted. A busy host could
get there in some months.

**Cause.** `Links` went on using the link that it had for the peer, though that could open nothing.

**Fix.** It dials another. The old link keeps its channels.

**Cost.** The old link stays open, idle, until either end needs the room.

**Test.** `LinksTest.ALinkThatHasUsedItsChannelIdsIsReplacedAndKeepsItsChannels`, with a small supply of ids.
