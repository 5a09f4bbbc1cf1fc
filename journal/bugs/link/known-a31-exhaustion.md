# A funded attacker can fill an arc, or a relay's files

**Found by** a model, by reading and arithmetic (a31).

**How it showed.** Seats that are full of junk refuse a service's descriptor. [Tolls](../../directory-costs.md#tolls) make that cost about 18 core-hours a period.
Each network address may hold 1,024 links, so many addresses use up a relay's open files.

**Cause.** Blinding is meant to make junk look like any other descriptor, and a relay cannot tell a stranger's links from clients'.

**Partly fixed.** Once three quarters of a relay's links are taken, it admits a new one only from an IPv4 address or IPv6 /48 with under 16. Filling it so takes an
address for about every 100 files, where one for 1,100 was enough, or a single /48. In that state the 17th user behind one shared address is refused.
A limit that shrinks with the free room was worked out and dropped: addresses that come one after another still fill it, with only twice as many.

[A later fix](strangers-take-a-relays-files.md) leaves only a guard's new users exposed.

**Tried for the arc: a toll that goes on rising.** In the last eighth the effort rose by one for each 64th, up to the puzzle's most, 20. A small program summed the cheapest junk that fills 256 MiB under each rule,
with the real solver's 0.121 ms a try. It was not run on seats.

| Toll | To fill an arc | The honest host's work for a small descriptor | To keep out a host of 0.4.0, which pays up to 16 |
|---|---|---|---|
| Today's | 18.2 core-hours | Up to 1 s | 18.2 core-hours |
| Rising | 117 core-hours | Up to 127 s | 8.9 if its descriptor is large |

One machine with 64 cores still does that between a ring's announcement and its start, and hosts that are not upgraded would be worse off. So it was not kept.

**No cure for the arc.** Keys are free and blinded, so junk can be the output of ordinary hosts. A seat keeps to `--storage` and keeps what it acknowledged, so it acknowledges a bounded number.
Whatever rule admits an honest host admits that many of the attacker's before it. A rule can only set the price, at no more than that number times what an honest host can pay.
Spilling to other seats multiplies the price by the number of places where visitors look, all of which the address shows. Places kept for last period's services would link periods, and junk would earn them too.
A full seat refuses openly, and nothing is lost.

**Test.** `test_relay_limits.py::test_a_few_sites_cannot_use_up_a_relays_open_files`. Expected to fail:
`Directory.JunkThatPaysItsTollCanKeepAServiceOut`.
