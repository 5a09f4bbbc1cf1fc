# A host served new visitors while its sessions ran out of time

**Found by** a model tester.

**How it showed.** A host on a 1 Mbit/s uplink had 220 quiet sessions and ten new visits a second. Its guard was killed. About 30 streams were reset 45 s later, by when it had served 300 new visitors.

**Cause.** The line carries about eleven joins a second. Points cannot read hellos, and the host joined whichever came, so resumes got only their share.

**Fix.** `ResumeRush`. After the loss of a guard, while points turn hellos away and resumes are still coming, the host refuses new visitors as busy.
That costs part of a cell, and no join.

| Real processes | Streams reset, before | After |
|---|---|---|
| 220 sessions at 1 Mbit/s, 10 visits a second | 28 to 35 | 0 |
| 90 at 500 kbit/s, 4 a second | 12 | 0 |
| 50 at 256 kbit/s, up to 1 a second | 7 to 17 | 0 |

**Rejected.**

- A token that outranks effort at the point. One admission would buy any number, and the point would learn which hellos are resumes.
- Refusing new visitors whenever a session lacks a circuit. One visitor could then close a service by breaking its own.
- A verdict of busy. It lowers the point's credit, which keeps resumes out too.

**Cost.** In the first case, 116 of the 450 new visits were served, where 302 had been.

**Left.**

- Resumes still share the points' queues with new hellos, so a flood can keep one out.
- The loss of a vanguard begins no rush.
- A visitor who floods a service and holds a stream can keep a rush going for the whole 45 s after a guard's loss.

**Tests.** `ResumeRush.*`, `ThinHost.ResumesItsSessionsBeforeItTakesNewVisitorsWhenItsGuardDies`.
