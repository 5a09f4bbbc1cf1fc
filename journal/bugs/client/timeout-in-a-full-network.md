# A visit blamed its host for a full network

**Found by** the simulation's `errors` check: 5 false `timeout` on seed 43 of `stays-overloaded`, and 2 to 38 on four seeds of a full network whose nodes all restart.

**Cause.** The host's points had lost it, and the visitor took its own path for sound.

- In the first, guards were rationing, but some admitted every visit for the moment. Only a lottery that some lose counted as an overload.
- In the second the visitor's guard did not ration, though a round trip between relays took 0.3 to 0.8 s. A queue showed only as two late stems in a row, and against the quickest round trip of a link that had itself been dialled in the queue.

**Fix.** A path is also congested while its guard asks a price, or while the guard is late and the links between relays take 0.3 s on average. That only names the error.

**Left.** On seeds 1 and 3 of the restart, false `timeout` fell from 2 and 38 to 0 and 3. The three were not traced.

**What failed on the way.** To compare the usual stem with the link's quickest round trip changed nothing, for the reason above.

**Cost.** For about 45 s after an overload, a dead host is `overloaded` and not `timeout`, and a busy one `overloaded` and not `busy`.

**Tests.** `VisitAdmission.APathIsCongestedWhileItsGuardAsksAPriceThoughAllAreAdmitted`, and `Pace.SlowLinksBetweenRelaysShowALongQueueWhileTheGuardIsLate`.
