# A host paid more than it needed, and went on after the need had passed

**Found by** a model tester, and the last row by a model's review.

| How it showed | Cause | Test, in `Paying` |
|---|---|---|
| Six seats asked 8 and one 13. The host paid 13, and services were `not_found` for minutes | Any seat that asked a toll counted as failing, so every toll seemed needed for a quorum | `ItWorksOnTheLeastThatMakesAQuorum` |
| Each descriptor had about 12 copies, and not 7, so stores that charged filled 70% faster | The same: the host went through the spares | `ASeatIsSentOnePutForItsPriceAndOneWithTheWorkAndSparesNone` |
| Two seats were down for 8 s, and the host went on with a third's 18 when they were back | A payer was only ever replaced by a dearer one | `ADearTollEndsWithTheFaultThatCalledForIt` |
| Each revision paid again, and a higher toll threw a lower solution away | The payer belonged to the revision | `OneSolutionServesEveryRevision` |

**Fix.** A Toll is a price. At each step the publication works out the least price that makes a quorum, and the fair one that wins more seats, and has its payer work on the cheaper, or rest.
The payer belongs to the period, and keeps its solution until it has a better one.

A toll that is impossible, or that was paid already, is still a failure, and `status` names it. So is one that the host does not mean to pay: else four dead seats and three dear ones would leave a service with no spares.

**Cost.** When two seats of seven are down and the fifth is a little dearer than the rest, the host solves the lower toll first, which is up to half as much work again. That makes it findable by hints meanwhile.
A dear toll is no longer paid if it cannot make a quorum. It is now paid after an acknowledgement too, if the quorum has been lost and it would bring it back.
