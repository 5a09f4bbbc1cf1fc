# A serving standby that was told to take over gave way to the old host

**Found by** a model tester.

**How it showed.** The first host was cut off, and its standby served. The operator set `take-over = true` and reloaded. When the old host came back, every visit went to it.

**Cause.** `set_precedence` changed the rank only of a host that stood by. One that served, or was looking, kept a rank from the low band.

**Fix.** In every role, it now ranks just above the highest rival that it has ever seen, or in the high band if it has seen none. Its next descriptor carries that rank.

**Considered.** Always drawing from the high band is shorter, but loses half the time to a host that took over blind.

**The same kind.** A plain copy that had stood by still ranked just below the first host, which clients take for a restart. So when it took over, they gave up
the streams of a host that was only cut off. It now steps further down as it takes over. [A copy that starts during the cut](../replica/newcomer-looks-like-restart.md) still cannot be told from a restart.

**Test.** `Successions.AHostThatIsToldToTakeOverOutranksTheOldOneWhateverItWasDoing`, `Successions.ACopyThatHasStoodByDoesNotRankAsARestartWould`.
