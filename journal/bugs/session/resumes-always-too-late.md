# Behind a full guard no resume was ever met

**Found by** the run past capacity on 64 machines, where 2,000 chats had 675 resets. A model traced it in the simulation.

**Cause.** Each step of a resume took longer than the point, the host or the client waited, so every try was given up just before it would have worked.

A model's review had found two more by reading. A client left each new circuit as quickly as the last, so one whose first answer took 11 s was never heard. And while one hurried resume's join hung, for up to 37 s, the host refused the next as busy.

**Fix.** [Both ends wait longer for a resume](../../late-resumes.md), and the client backs off. An overdue join no longer holds its session's place.

**Cost.** A client that resumes holds up to six more circuits, and a host a resume's circuits for 18 s longer. From a session's third break in a row, a dead circuit is noticed later.

**Tests.** `LateResume.*`, `Resume.ACircuitWhoseFirstAnswerIsSlowIsNotLeftForEver`, `Resume.ACircuitThatComesJustInTimeGetsItsFirstAnswer` and `VisitTest.AResumeKeepsItsPlaceInAnOverloadThoughItsCallsAreTold`. The overdue join has no test of its own.
