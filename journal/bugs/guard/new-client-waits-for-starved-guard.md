# A new client waited minutes for a starved guard

**Found by** a model tester, on real processes.

**How it showed.** Two guards of 30 relays ran for 3 ms in each second. Of 1,200 new clients, 18 to 56 took over 45 s to say `ready`, and the slowest 135 s.

**Cause.** The guard answered now and then, so it was never silent. Nor was it held to be late, for four reasons. No visit was waiting. Hardly an echo was sent. The link's quickest round trip was itself timed in the stall, and three more were excused on top. And a guard that rations was excused outright.

**Open. One fix was built, and taken out.** It is [the patch](new-client-waits-for-starved-guard.patch), which applies to the commit that added it. Once its first stem of a colour has taken 2 s, a node keeps timing the guard, and counts an unanswered handshake as an owed echo. It takes the guard to be at most 150 ms away, and rationing is no excuse.
The trial is the usual one, so the second guard must be prompt, and must not ration. A refusal is an answer, and moves nothing. No far side has been reached in that colour, so none can have chosen the load; the other colour's load still rules a move out.

**Result.** In the same case, all 1,200 were ready within 7 s in one run, and within 11 s in another, on a busy machine.

**Why it went.** Another model tester started clients on lines of 300 ms and 256 or 512 kbit/s, among well relays. All 12 showed their addresses to further guards, where none of 8 did with 0.5.0. A node's own line must move nothing.
By reading, `may_dial` returned before it asked whether the node's own cells explain the delay, and the cap of 150 ms adds to that. A second try must keep that question, and have such a line among its tests.

**Tests.** `StarvedGuard.CanKeepAClientThatIsNotYetReady` is expected to fail. `IsNotBlamedWhenVanguardsHoldUpTheFirstStem` holds what must not change.
