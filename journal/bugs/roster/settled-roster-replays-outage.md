# Visits failed for a minute after all the middles were back

**Found by** the model tester for operators.

**How it showed.** On a real network, all eight visible relays were marked down for over a minute and then returned. No circuit was built for 60 s more.

**Cause.** The settled roster applies marks and returns a minute late, and had no middle to offer meanwhile.

**Fix.** While it has fewer than two rendezvous points up, it offers those that are marked down too, unless a vote keeps them out. That goes by the
settled roster alone. Taking the return from the newest one would show when this node's guard delivered it.

**Cost.** In such an outage nodes keep trying dead relays, at the pace of any failing pool.

**Test.** `SettledRosterTest.WithNoWayToVisitItOffersTheRelaysThatAreDownButNotBarred`.
