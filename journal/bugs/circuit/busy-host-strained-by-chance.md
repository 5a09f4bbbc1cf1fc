# A few full middles could stop a busy host's hedges

**Found by** a model developer, who read what follows a refusal.

**How it showed.** In a unit test, a host that had a fifth of its circuits refused was strained throughout. By calculation, one that builds 100 stems a second is strained half of the time if one middle in twenty refuses. It then hedges nothing, and times no vanguard.

**Cause.** Any two refusals in a row, by way of two vanguards, counted as an overload. That is rare only at a host that builds few circuits.

**Fix.** Refusals must also have outnumbered the circuits built in about the last second. A guard's own refusal strains at once, as before.

**Cost.** A busy host goes on hedging until half of its circuits are refused. The gain was [not measured by itself](../../room-elsewhere.md).

**Test.** `Strain.ABusyHostIsStrainedOnlyIfMostOfItsTriesAreRefused`.
