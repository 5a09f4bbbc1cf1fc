# With the authorities down, a quiet host missed that its third hops were frozen

A model tester suspected it from the code. It has been tried only in the simulation.

**How it showed.** The authority was dead, and 5 relays of 24 were frozen. In one trial of 60, a host with `--pin-third-hop` believed in its three points for 5 minutes,
was not reached, and was mended by a restart. Without that option all 60 were reached, and with one frozen relay every visit was. On 100 relays, with most third hops frozen, it shows in about two trials of five.

**Cause.** From reading: a host probes its guards and vanguards, but no later hop. A frozen relay's kernel answers [keep-alives](../../docs/protocol/link.md#silence), so an idle circuit through it
looks well until the roster marks it down, or another circuit crosses the same link. The same should hold for a frozen middle, but that was not seen.

**Fix.** A service that has heard no point for 60 to 90 s probes one, and gives up a circuit that does not answer. One probe for each service is a third of the cost of one for each point.

**Cost.** A network with 200 quiet services sent 75,657 packets in ten simulated minutes, against 57,721: 0.15 a second for each.

**Wrong guess.** Hosts that had no point at all seemed to show it too. But in a small network most third hops are also vanguards, so they probably had no path.

**Test.** `QuietHost.WithTheAuthoritiesDownItFindsThatItsThirdHopsAreFrozen` and `PointSetTest.PointsThatAreNotHeardStopCountingAsWorking`.
