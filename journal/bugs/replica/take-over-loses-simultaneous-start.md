# A `--take-over` host could give way to one that started with it

**Found by** a test that started two hosts at once, and failed one run in four.

**Cause.** Neither found a descriptor, so both drew their ranks from the same band.

**Fix.** A host that is to take over draws from the band above.

**Cost.** None.

**Test.** `Successions.OfTwoThatStartTogetherTheOneToTakeOverRanksHigher`.
