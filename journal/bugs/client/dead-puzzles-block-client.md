# A client solved the puzzles of visits that had ended

**Found by** a model tester.

**How it showed.** A client made 300 visits a second to a full service for 70 s. It then used a core for two more minutes, with no visit under way, and could pay no other service's points: 12 of 15 such visits were told `busy`.

**Cause.** Each attempt put a slice of 6 ms straight into the solver thread's queue, which has no bound and knows no owners. Only the result was dropped when the visit ended.

**Fix.** `PuzzleQueue` holds the puzzles on the loop, where a puzzle leaves with its attempt, and gives the thread two slices at a time. Services take turns.

**Not chosen.** To have the thread skip a slice whose owner has gone. That ends the backlog, but while the load lasts a visit to another service would still wait behind 2,000 slices, which is longer than it lives.

**The same elsewhere.** A trunk's passes put one slice at a time in their queue, of at most 6 ms, and a client has few trunks. A host's tolls have [their own queue](../directory/tolls-take-the-loop.md).

**Cost.** None measured. A resume keeps its eight times the share.

**Tests.** `Puzzles.*`.
