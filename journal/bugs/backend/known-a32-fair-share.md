# One visitor's stalled uploads reset an honest one

**Found by** the model tester for streams, from a model's reading of the code (a32).

**How it showed.** 600 uploads to a service that read nothing reset a steady upload to another service.

**Cause.** The oldest data in the whole process was dropped, and a slow honest stream has old data. Open files
went to whoever came first.

**Fix.** Streams are [slowed first](../session/steady-slow-readers.md). If the budget is passed even so, the service that
holds most pays, and in it the session that holds most. For each eight streams that a service has, it leaves
one file to the others.

**Considered, and wrong guesses.** Fairness among sessions alone is no defence, since sessions are cheap.
Within one service, a visitor with many sessions cannot be told from many visitors, and can still make it
busy.

**Cost.** On a host with several services, one of them can use eight ninths of the room.

**Test.** `Windows.PastTheBudgetTheServiceAndSessionThatHoldMostPay` and
`test_fair_shares.py::test_a_service_with_many_streams_leaves_files_for_the_others`.
Expected to fail: `test_fair_shares.py::test_a_visitor_with_many_sessions_cannot_make_a_service_busy`.
