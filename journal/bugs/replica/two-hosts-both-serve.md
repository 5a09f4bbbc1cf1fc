# Two hosts with one key both served

**Found by** a model tester, once, among three hosts after the serving one had restarted quickly.

**How it showed.** Two hosts said `reachable`, and would have until a routine audit, 15 to 30 minutes later. Visitors who held the
outbid descriptor went on reaching the other backend. A random test of whole hosts then showed it in 2 schedules of 150.

**Cause.** A host could be displaced with nobody left to tell it, in several ways.

- A host raised its revision with each change, even if the last had reached no directory. So it could pass a rival's without being shown it.
- A host remembered one predecessor, and forgot it on giving way. One that it met by a clash was knocked at once only, and before it was outbid.
- A host that was looking ignored both a contest and a rival's descriptor, and could serve again a moment later.
- "Gone" was taken as final, though a live host's points say so while it changes its guard.
- A host could outbid another and die before it had contested.

**Fix.** A revision is one above the highest that a directory has held, so whoever outbids a descriptor has seen it. It knocks at that host before,
and contests afterwards until it has an answer (`Contest`). Every knock now shows that it is a host's, and a host whose knocks stop audits at growing gaps.

**Tried, or wrongly guessed.** Weighed on paper: audits soon after every start cost each lone service dozens of circuits, and still rest on timing. A Put that
names the descriptor that it replaces is exact, but changes the store and the wire, and does not help when the winner dies.

**Cost.** A host that takes over or returns waits for one knock before it outbids, or for 3 s if the other is frozen. A restart's last three knocks come 15 s later,
and are no more than before. When its standby stops, a host audits seven times in 17 minutes. A change of points during a first try can take one more round of Puts. No visit's path changes.

**What is left.** If no knock reaches a host, it notices no outage, and its rival dies before a contest gets through, only the routine audit finds the dead rival's descriptor.
The simulator shows it about once in four, when the host's three points are cut off for the 6 s of a take-over. Nothing has then reached the host, so it has to ask or be told.
Asking every two minutes would add a third as many circuits as there are visits at the target's size. Auditing when visits fail or stop would let a visitor send it to its directories.
Seats could tell it, but only at points that a host does not keep by default. A rival could wait for a silent point, but a standby must take over in 30 s. None was built.

**Test.** `SeveralHosts.*`, whose random test has passed 750 schedules, `Publisher.PassesNoRivalsRevisionUnseen` and `Successions.*`.

**Later.** Membership replaced that election, and closed what was left. A host that takes over now knocks at each instance in the descriptor before it publishes, and one that finds its points cut off looks again.
The test of the gap became `OneHost.ItIsFoundIfARivalDiesAfterTakingOverWhileItsPointsWereCutOff`, which passes 60 trials of 60. Two hosts still serve together [while one finds the other silent](../../../docs/protocol/instances.md#roles).
