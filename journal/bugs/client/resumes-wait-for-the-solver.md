# A resume's puzzle waited behind those of new visits

**Found by** `ThinHost.ResumesItsSessionsBeforeItTakesNewVisitorsWhenTheClientsGuardDies`, in which [fewer packets](../../delayed-acknowledgements.md) made 2 seeds of 48 lose one stream of 60.

**Cause.** The points asked for work, and a resume shared its client's solver equally with a hundred new visits. One puzzle took it 10 s of its 45.

**Fix.** A resume gets eight times the share of a new visit.

| Seeds 1 to 16 | The last resume, s after the loss |
|---|---|
| Before | 27 to 34 |
| With delayed acknowledgements | 25 to 40, and twice never |
| **And the larger share** | 17 to 25 |
| Instead, a point forwards at least eight hellos to a host that it has just heard | 20 to 33. Not tried on a thin downlink, which that limit protects |

**Wrong guess.** That the host stopped expecting resumes too soon. Going on while any session lacked a circuit saved one of the two seeds, and was dropped.

**Left.** The host's credit of 32 does little here. Its answers wait 700 ms for company and then in its line's queue, so points call it slow, and it sees a third of the hellos. A resume still competes with other clients' visits.

**Test.** The same, by its seeds alone.
