# A host served new visitors while its sessions ran out of time

**Found by** a model tester.

**How it showed.** A host on a 1 Mbit/s uplink had 220 quiet sessions and ten new visits a second. Its guard was killed. About 30 streams were reset 45 s later, by when it had served 300 new visitors.

**Cause.** The line carries about eleven joins a second. Points cannot read hellos, and the host joined whichever came, so resumes got only their share.
And a resume gave up as `busy` every 7.5 s and began again. That closed its rendezvous, and wasted the joins that were on their way.

**Fix.** `ResumeRush`. After the loss of a guard, while points turn hellos away and resumes are still coming, the host refuses new visitors as busy.
That costs part of a cell, and no join. From the start of `fixes1`, a resume does not give up as `busy` while the host may yet join it.

| Real processes | Streams reset, before | After |
|---|---|---|
| 220 sessions at 1 Mbit/s, 10 visits a second | 28 to 35 | 0 |
| 90 at 500 kbit/s, 4 a second | 12 | 0 |
| 50 at 256 kbit/s, up to 1 a second | 7 to 17 | 0 |

**What failed.** With the host's part alone, one of 20 simulated seeds still lost a stream. Its trace showed the wasted joins. With both parts, 42 of 42 lose none.

**Rejected.**

- A token that outranks effort at the point. One admission would buy any number, and the point would learn which hellos are resumes.
- Refusing new visitors whenever a session lacks a circuit. One visitor could then close a service by breaking its own.
- A verdict of busy. It lowers the point's credit, which keeps resumes out too.

**Cost.** In the first case, 134 of the 450 new visits were served, where 302 had been.

**Later.** The loss of a vanguard or of a client's guard began no rush, and a flooder could [keep one going](../service/flooder-keeps-a-rush-going.md). So [resumes now go first](../../resumes-first.md), and `ResumeRush` is gone.
