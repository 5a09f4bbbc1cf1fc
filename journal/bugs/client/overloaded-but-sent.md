# A request that had reached its backend was soon told `overloaded`

**Found by** the rig's rule `true_errors`, once, in the scene `starve` of `promises` with seed 77.

**Cause.** That run's log was not kept, and another run did not show it. By reading there were two ways, and a test now shows each.

- A visit's early data left, and the attempt then failed. With no point holding a hello, the visit was `overloaded` at 7.9 s.
- A request left with its Open, and the session then had to resume. When that visit was `overloaded`, so was every waiting connection, however young.

**Fix.** Both go on trying, for the usual 30 s. The first waits for the start of `fixes1`.

**Cost.** If the overload lasts, such a connection has its error 22 s later. On a session, that error is `timeout`.

**Tests.** `Visit.OneWhoseRequestHasLeftIsNotGivenUpForRefusals` and `ThinClient.SaysOverloadedOfNoRequestThatWaitsForItsSessionToResume`.
