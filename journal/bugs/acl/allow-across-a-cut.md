# An earlier `revoke` undoes an `allow` that could not ask

**Found by** a model tester. It stays open, and no fix can be both whole and safe.

**How it shows.** Two hosts are cut off from each other. A client is revoked on one, and allowed five minutes later on the other, which warns that it could not ask. When they meet, the client is shut out on both.

**Why no rule can tell.** Take two histories, in each of which the first host is a virtual machine that is cut off, and is paused for ten minutes with its clocks.

| | First | Then | Then | The client must be |
|---|---|---|---|---|
| 1 | `revoke` at 10:00 | `allow` at 10:05 | The pause | In |
| 2 | The pause, from 10:00 | `allow` at 10:05 | `revoke` at 10:10, which its clocks call 10:00 | Out |

Each host sees the same commands at the same readings of its own clocks, and then the same messages. Signed time comes only after the cut, and shows a pause, but not on which side of the `revoke` it lay.
So any rule gives both histories one outcome, and it must be *out*. Release 0.4.1 went by the clocks, and [that was removed](../../only-revoke-travels.md).

The only other answer is for such an `allow` to fail. Then nobody could be allowed while a standby is off.

**What has changed.** It is rarer. An `allow` now also lifts what it reads in a [note](../../revocation-notes.md), so a first host that has merely been off for under four hours no longer causes it.

**Tests.** `RevocationLimits.ARevokeThatWasNotHeardOfUndoesALaterAllow` is the first history, and is expected to fail. `RevocationLimits.ARevokeThatSeemsEarlierUndoesAnAllowThatCameBeforeIt` is the second.
