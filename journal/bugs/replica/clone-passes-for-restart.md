# A clone of a whole disk could serve beside its original

**Found** while [membership](../../instances.md) was built.

**Cause.** The clone has the original's host id. If it found the original silent as it started, it dropped it as its own last run and never knocked again. Both served until the original noticed its absence or made its routine audit.

**Fix.** A host knocks six more times at a run that it has dropped, over a minute, in its turn to watch and not while its guard is strained. An original that gets one knocks back.

**Considered.** Keeping the last run as a silent sibling needs no new rule. But every host that had crashed would then not be alone for ten minutes: its old sessions would wait 45 s to learn that they are lost, and `revoke` would wait for it.
Having the original look after any absence fails, since a short stall breaks no circuit and it notices none.

**Cost.** Six knocks for each service after a crash or a stop, and one a second at most. The original's streams are still reset: nothing tells a cut from a power loss in time.

**Test.** `SeveralHosts.ACloneThatStartsWhileTheOriginalIsCutOffDoesNotGoOnServingBesideIt`.
