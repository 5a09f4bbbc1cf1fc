# Silent directories confirmed a host's keys

**Found by** a model tester, who read the limits of `docs/protocol/keys.md`. A test asserted it.

**How it showed.** With no quorum, no answer in 3 s, or a stall of the client's line, new connections on a kept session or a cached descriptor went to a host whose keys were superseded.

**Cause.** The check renewed the directories' word when its patience ran out. An Open that followed a refused promise also took the application's bytes without looking at the check.

**Fix.** Only a seconded descriptor, or a quorum that has nothing for the period, renews the word. The patience is gone. A check that fails is repeated with growing pauses, and a connection that waits for it fails with `no_quorum` or `overloaded`.
All bytes that leave early pass one function.

**Open streams go on.** Cutting them, or pausing them until the applications give up, would hand every stream of a service to whoever can overload its arc.
The client cannot tell that attack from a thief who silences the arc to keep its streams, so no rule is right for both. A stream's user chose that host when its keys were good, and a new connection's has not.

**Cost.** After two minutes with no word from an arc, its services take no new connections, even on open sessions.

**Tests.** `StolenKeys.WithNoWordFromTheSeatsNoConnectionIsMadeAndNoStreamCut`, `KeyWatchTest.DirectoriesThatCannotBeAskedConfirmNothingAndEndNothing`.
For what is left, `SilentSeats.CanKeepAConnectedVisitorFromANewStream` is expected to fail.
