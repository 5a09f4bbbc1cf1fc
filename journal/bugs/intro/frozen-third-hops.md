# With the authorities down, a quiet host missed that its third hops were frozen

A model tester suspected it from the code. It has been tried only in the simulation.

**How it showed.** The authority was dead, and 5 relays of 24 were frozen. In one trial of 60, a host with `--pin-third-hop` believed in its three points for 5 minutes,
was not reached, and was mended by a restart. Without that option all 60 were reached, and with one frozen relay every visit was. On 100 relays, with most third hops frozen, it shows in about two trials of five.

**Cause.** From reading: a host probes its guards and vanguards, but no later hop. A frozen relay's kernel answers [keep-alives](../../../docs/protocol/link.md#silence), so an idle circuit through it
looks well until the roster marks it down, or another circuit crosses the same link. The same should hold for a frozen middle, but that was not seen.

**Fix.** A service that has heard no point for 60 to 90 s probes one, and gives up a circuit that does not answer. One probe for each service is a third of the cost of one for each point.

**Cost.** A network with 200 quiet services sent 75,657 packets in ten simulated minutes, against 57,721: 0.15 a second for each.

**Wrong guess.** Hosts that had no point at all seemed to show it too. But in a small network most third hops are also vanguards, so they probably had no path.

**Test.** `QuietHost.WithTheAuthoritiesDownItFindsThatItsThirdHopsAreFrozen` and `PointSetTest.PointsThatAreNotHeardStopCountingAsWorking`.

**Later.** 0.4.0 probed 4 minutes less often once a service had had no visitor for 15 minutes, and so said `reachable` for up to 6. That is undone: `PointSetTest.ThatTakesNoLongerForAServiceWithNoVisitors`.
In `idle-period`, seeds 2 and 3, a quiet host's month went from 291 and 269 MB to 353 and 332.

**What is left.** The gap between probes, of up to 90 s. Probing every 5 s would take about 1.2 GB a month for each service, by arithmetic. Probing when `status` is asked would show a point and a guard
the rhythm of the operator's monitoring, and link a host's services. `PointSetTest.FrozenCircuitsCanPassForWorkingUntilTheNextProbe` is expected to fail.
