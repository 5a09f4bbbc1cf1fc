# Hedged hellos tripled the joins of a host that was held up

**Found by** a model tester, in [traces of `starved-machines`](../../held-up-visits.md).

**How it showed.** A host with 80 visitors a second was behind a starved guard for 3 s. Its points called it late, and were sent up to 400 hellos a second. When it had moved, they told all who were waiting that it was unheard. Those began again, and for the next 2 s it made up to 270 joins a second.

**Causes.** Each hedge had a rendezvous of its own, so each hello that got through cost a join. And a new registration ended every introduction that waited on the old one.

**Fix.** Hedges for a late point or host name the first hello's rendezvous, which a host joins only once. A point forwards the hellos that are waiting on the host's new circuit.

**Tests.** `SharedRendezvous.*` in `simulate_test`, and `IntroPointTest.AHostsNewCircuitGetsTheHellosThatWaitedOnItsOldOne`.
