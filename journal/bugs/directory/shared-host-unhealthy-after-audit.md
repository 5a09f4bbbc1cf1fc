# A shared host was unhealthy for a moment after each audit that met its sibling's revision

**Found by** a model tester for the core. 0.4.0 has it too.

**How it showed.** With no fault, `status` said for about 0.2 s that "0 of the 5 directories needed" held the descriptor. Visits went on.

**Cause.** An audit's answer has only a digest. Seats that named another were counted as lost until the next request, at which one showed the sibling's descriptor and the host adopted it.

**Fix.** For that one round, publishing counts as under way. A seat that holds nothing, or then fails to answer, counts as lost as before. No request changes.

**Test.** `Publisher.AnAuditThatMeetsAnotherHostsRevisionIsNoLostQuorum`.
