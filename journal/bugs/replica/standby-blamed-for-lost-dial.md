# A standby guard was blamed for a dial that the host's own line had lost

**Found by** a simulated test, which failed when a change to lookups gave its seed other draws.

**How it showed.** A loaded line lost every packet for 2.5 s. On 8 of 16 seeds the host logged that a guard did not answer.

**Cause.** The first guard was late, so the host dialled a standby. That dial was lost too, and TCP backed off. A second standby, dialled a moment later, answered first.
A guard gets a second dial only if its link has seen a queue, and the first standby had no link.

**Fix.** For a guard with no link, the other guards' links say whether there is a queue. None of 30 seeds then showed it.

**Cost.** On a loaded line a dead standby is passed over 0.7 s later.

**Test.** `GuardsInUse.AStandbyWhoseDialBacksOffOnALoadedLineIsNotBlamed`.
