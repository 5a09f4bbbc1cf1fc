# A peer fills a seat that is catching up

**Found by** a model's reading of [the rule for copying](../../reading-seats.md#copying-past-the-storage-limit).

**How it showed.** In the directory's simulation, a seat with no quorum copied one peer's junk up to its limit and a quarter. Each restart added a quarter, and at twice the limit it could copy nobody.

**Cause.** Copies pay no toll, and the peers' shares are not stored.

**Fix.** After a restart, a share is a quarter of the room that is left below twice the limit. Storing the shares would have left an honest peer that has spent its own out for good.

**The rest.** The seat could still be filled to its limit. These were weighed on paper, and the last was [built later](../../toll.md#three-ways-round-it):

| Cure | Why not |
|---|---|
| Shares from the first toll on, or in step with the k-th peer | An honest seat with more room takes the same junk with no toll, and may be the only live holder of an acknowledged descriptor. A stranger could then put two honest seats out for a third of today's price |
| Ask for the toll's solution with each copy | A seat with room never asked for one |
| Leave copies out of the limit | Puts would then fill the room that catching up needs |

With a quorum up, a peer has about two seconds, and a full seat still serves fetches and takes new revisions.

**Test.** `PeerWithJunk.GetsASmallerShareAtEachRestart`, which fails without the fix. So does `PeerWithJunk.NeitherKeepsAServiceOutNorMakesItPay`, for the rest.
