# Fixes showed an origin's release past its guard

**Found by** a model tester, by reading.

**How it showed.** A middle relay saw two seats in a first lookup where 0.4.0 asks one. A site saw no Ask ahead, or a session that ended when its keys ran out, and a visitor saw a proof in the descriptor.
So the first users to upgrade were marked.

**Cause.** Each fix took effect at its node's upgrade.

**Fix.** One capability, `fixes1`, holds them back until a voted start. [The protocol](../../../docs/protocol/changes.md#capabilities) lists them. Authorities vote for that start unasked.
The same reading found that a ride's early key, if it came before the descriptor, made the client read an empty optional.

| Option, reasoned and not built | Why not |
|---|---|
| Leave the vote to the operators | A network that never voted would go on sending bytes to seized hosts |
| Start as soon as the authorities are upgraded | They are upgraded first, so the first users would be marked as before |
| Put it in the network file, for new networks | That changes the file's format and the network's id |

**Cost.** An upgraded network keeps those bugs for a week, unless it votes otherwise: `UpgradedNetwork.SilentSeatsCanConfirmKeysUntilTheStart`. No node can both act as 0.4.0 does and lack them. The code of leases is back for that week.

**Not held back.**

| Change | Why |
|---|---|
| The knock's extensions | Only hosts that have the signing keys can read a knock |
| A `GET` that waits for the host's word; a lookup that keeps to the present period | 0.4.0 does the same for a `POST`, and with a right clock |
| Pacing by the line or by memory; the order of redials; a pause for a receipt | They change only timing, which a line, a queue or a backend changes too |
| The crash by three hellos; resets of healthy streams | To hide the fix would be to keep the crash or the loss |

**Tests.** `UpgradedNetwork.*`, `FirstLookup.AsksOneSeatAsTheLastReleaseDidUntilTheVotedStart`, `KeyWatchTest.KeysThatRunOutEndItOnlyFromTheVotedStart`, `VotedParameters.AnOpenNetworkGetsThemInAWeekUnlessThatIsVotedDown`.
