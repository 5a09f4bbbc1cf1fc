# Link handshakes passed a relay's bandwidth limit

**Found by** the model tester for the core.

**How it showed.** 100 greetings a second made a relay with a limit of 10 kB/s send 115 kB/s, and count 0.7.

**Cause.** A handshake writes straight to its socket. Only frames were counted, and spent the allowance.

**Fix.** Handshakes are counted and spend it too. Answers to greetings wait for a turn, and get half of the limit at most, so that a crowd
of dials cannot starve open links. The turn is taken for a whole greeting, so a bare connection uses none.

**Cost.** A relay with a limit accepts one link a second for each 2.4 kB/s of it, and closes those that would wait over 3 s.

**Test.** `LinksTest.AnswersToGreetingsAreCountedAndKeepToTheBandwidth`.
