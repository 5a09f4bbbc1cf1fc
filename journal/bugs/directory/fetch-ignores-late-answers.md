# A fetch waited 25 s for a silent seat, though a quorum held its result

**Found by** a model's reading of the code. It was shown in the simulator, and not on real processes. It is a regression from [notices](known-a34.md#fetches).

**How it showed.** Six seats held a new revision. The seventh was among the first five to answer a fetch, and then fell silent. The fetch gave the right revision, but only when its time was up.

**Cause.** Once a quorum has answered, the result is fixed, and `Search::take` dropped every later answer. So a late seat that held the result did not count as knowing it.

**Fix.** It counts if it shows the same bytes. Nothing more is sent.

**What is left.** A late seat that shows less is still not told, since telling those failed owed fetches in an overload. Such a fetch can take its 25 s. With two seats silent, three still know its result, and every write quorum has one of them.

**Test.** `Unacknowledged.ASeatThatShowsItLateStandsInForOneThatFallsSilent`.
