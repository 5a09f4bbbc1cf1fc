# Open: an idle host says `busy` in a congested network

**Found by** the simulation's check of errors, on seed 301: 2 of 30,073 visits in `restart-relays-packets`, and 1 of 14,270 in `cut-1000-relays`.

**Cause.** We logged every source of a busy in the first of those runs; the second was not traced. No point said it, and no host had cut its limit or turned a hello away. All came from one host's joins that ran out of time.
Such a join is refused as busy if there was a crowd at its point: five hellos at once, or one that had waited there for 1.5 s. But a point sends a late host only two at a time, so a slow path makes both signs from a few visitors.

| Cure | Why it was not built |
|---|---|
| Count a wait only if the host's own credit caused it, or ask for a least rate of hellos | A host whose downloads fill its line gets a visit every 2 s, shows just these signs, and is promised `busy` |
| The host says no busy while its guard rations visits | A guard's terms are public, so visitors could match them to find it |
| A visitor whose own guard is strained discounts a late busy | A visitor on a slow line would then never be told a true one |

A cure needs the host to know that its own traffic fills its first hop. `Links::load` has half of that, but counts repairs as load too.

**Test.** `DeskTest.HellosThatTheNetworkHasBunchedCanPassForACrowd` is expected to fail.

**Narrowed in 0.5.0.** A thin line also makes the host's first hops late, and a slow relay further on does not. So bunched hellos are [no crowd while first hops are prompt](slow-vanguards-called-busy.md). A guard that others have congested still shows the same signs as a thin line.
