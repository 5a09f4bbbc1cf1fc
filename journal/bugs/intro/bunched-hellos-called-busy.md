# An idle host said `busy` in a congested network

**Found by** the simulation's check of errors, on seed 301: 2 of 30,073 visits in `restart-relays-packets`, and 1 of 14,270 in `cut-1000-relays`. Later `stays-overloaded` had 150.

**Cause.** A join that ran out of time was refused as busy if there was a crowd at its point: five hellos at once, or one that had waited there for 1.5 s. But a point sends a late host only two at a time, so a slow path makes both signs from a few visitors.

| Cure | Why it was not built |
|---|---|
| Count a wait only if the host's own credit caused it, or ask for a least rate of hellos | A host whose downloads fill its line gets a visit every 2 s, shows just these signs, and is promised `busy` |
| The host says no busy while its guard rations visits | A guard's terms are public, so visitors could match them to find it |
| A visitor whose own guard is strained discounts a late busy | A visitor on a slow line would then never be told a true one |

0.5.0 took bunched hellos for [no crowd while first hops are prompt](slow-vanguards-called-busy.md).

**Fix.** Bunching counts for nothing. The host [goes by its own line, loop and demand](../../who-says-busy.md).

**Left.** A guard whose line others have filled still looks like the host's own thin line. The two scenarios above, whose relays are short of packets, were not run again.

**Tests.** `DeskTest.HellosThatTheNetworkHasBunchedAreNoCrowd` and `DeskTest.LateHellosAreToldBusyOnlyIfFirstHopsWaitOnTheHostsOwnLine`. `DeskTest.AGuardsFullLineCanPassForTheHostsOwn` is expected to fail.
