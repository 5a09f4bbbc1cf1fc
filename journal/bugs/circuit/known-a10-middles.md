# One visit showed a hostile service 48 middles

**Found by** a model, by reading and on the mock network (a10).

**How it showed.** A service that stalled, refused or said busy got 44 to 48 circuits from a visit, each through a
new middle. Any middle of its own saw a vanguard of the client.

**Cause.** Rendezvous points were limited to three, and middles not at all.

**Fix.** A visit and its resumes use five middles, and then the same again. One is replaced only if the vanguard
cannot reach it or the roster marks it down. Later attempts still take a stem from the stock, for another vanguard,
and fork from its trunk.

**Considered, and wrong guesses.** Three middles were rejected earlier, since one bad middle would fail a third of
the attempts.

**Cost.** A sixth or later attempt takes one more round trip to its middle. The stock is still refilled through new
middles at moments that the service chooses, which is a timing signal on a quiet network. Each new session may have
five more.

**Test.** `VisitCircuitsTest.AServiceThatKeepsAVisitAndItsResumesTryingIsShownFiveMiddles`.
