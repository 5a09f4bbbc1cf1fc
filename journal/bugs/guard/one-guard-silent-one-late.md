# With one guard silent and one late, a host had nowhere to go

**Found by** a model, as seed 13 of `starved-machines`.

**How it showed.** The most popular host's first two guards were starved at once. 3,402 of 20,319 visits failed, nearly all as `busy`.

**Cause.** The first was silent, so the second took over. Lateness moved work only between those two.

**Fix.** Once one of the first two has been silent for 2 s, or is down, the third stands in for it. It gets work only by passing a trial, never by a mark or an older hold, and only while the silence lasts.
A host dials it for that trial and no sooner, or any restart of a guard would show its address to a third relay.
The late guard has never carried the load, so it is also held to what the silent one lately carried.

**What failed.** The late guard was at first watched only once the third could stand in, which added the two waits. That left 27 failures, against 2.

The first form dialled the third whenever the node's own cells could not explain the delay. A model tester then filled a host's line from another program, and it dialled its third in 9 runs of 9. In four, visitors' downloads from a second host did the filling.
So TCP must now show no queue on the late guard's link, and that guard must be 150 ms late. None of 3 such runs dialled.

That left a guard whose *line* is starved, as on seed 13: 11 visits failed there with the first form, and 2,714 with this one. Pinging the other colour's guard would tell the two lines apart, but would let one colour signal to the other.
To allow lateness of twice TCP's queue would have freed that host, but a full line of its own that drops packets shows the same.

**A second cure, taken back.** The silent guard was the witness. A stopped process's kernel still accepts a connection, and a dead one's refuses it. If four in a row were within 25 ms of that guard's quickest, the host's own line counted as clear. Seed 13 then failed 7, from 2,330.
But four connections fit into one pause of a load that comes in bursts, and a model tester so [made 7 hosts of 7 dial their third](bursts-reach-the-third-guard.md). It is [a patch](one-guard-silent-one-late.patch), which undoes the commit that added this paragraph. Untried: a connection beside each late echo.

A host also did not notice that its idle second guard had frozen, and failed a trial of it every 5 s. A failed trial now prompts a probe.

**Open.** A late guard whose line is full keeps a host whose other guard is silent.

**Cost.** To reach the third guard, an attacker had to silence two. Now it can silence one and delay the other.

**Tests.** In `StarvedGuard`: `IsLeftForTheThirdWhileTheOtherIsSilent`, `IsLeftForTheThirdOnceATrialHasFoundTheOtherSilent`, `NoCrowdMakesAHostDialItsThirdWhileItsSecondIsDown`, and `ADelayOnItsLineMakesNoHostDialItsThirdWhileItsSecondIsDown` and `…IsFrozen`. Two in `PinChoiceTest`. Expected to fail: `StarvedGuard.WhoseLineIsSlowCanKeepAHostWhoseOtherGuardIsSilent`.
