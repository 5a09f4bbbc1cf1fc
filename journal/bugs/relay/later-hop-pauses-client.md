# A middle's refusal could pause all of a client's circuits

**Found by** a model, by reading the changes for [the collapse](../directory/collapse-small.md).

**How it showed.** Behind a strained guard, one refusal by a vanguard, middle or rendezvous point stopped every new circuit of that colour for up to 3 s.
That relay could look for the gap in another visit, and so link the two.

**Cause.** The pause went by any refusal. Two older rules did so too: refusals through two vanguards strained the guard, which stops all hedges, and
one of a stem in stock made the pool short, which holds back new visits.

**Fix.** At a client only the guard's own refusal does any of the three. A host keeps the older two, since its visits are known to be one host's.
A later hop that is slow still enters the client's measure of what is usual, and can use up its hedges.

**Tried.** Percent of `collapse-small` served from 90 s, on seeds 1, 2 and 7. Seeds differ by several points from run to run.

| Rule | Served |
|---|---|
| Before | 98, 98, 91 |
| Only the pause left to the guard | 96, 97, 88 |
| The strain too | 92, 85, 83 |
| All three, at hosts too | 98, 95, 94 |
| That, and a refused circuit waits 1.5 to 3 s before it closes | 81, 96, 81 |

**Cost.** None that the seeds show. If only visible relays are full, a client is slowed by its failures alone.

**Test.** `RefusalTest.NoLaterHopsRefusalHoldsUpAClientsOtherCircuits`, `NorDoTwoOfThemStopItsHedges` and `NorDoesOneMakeItsPoolShort`.
