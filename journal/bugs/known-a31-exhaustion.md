# A funded attacker can fill an arc, or a relay's files

**Found by** a model, by reading and arithmetic (a31).

**How it showed.** Seats that are full of junk refuse a service's descriptor. [Tolls](../directory-costs.md#tolls) make that cost about 18 core-hours a period.
Each network address may hold 1,024 links, so many addresses use up a relay's open files.

**Cause.** Blinding is meant to make junk look like any other descriptor, and a relay cannot tell a stranger's links from clients'.

**Partly fixed.** Once three quarters of a relay's links are taken, it admits a new one only from an IPv4 address or IPv6 /48 with under 16. Filling it so takes an
address for about every 100 files, where one for 1,100 was enough, or a single /48. In that state the 17th user behind one shared address is refused.
A limit that shrinks with the free room was worked out and dropped: addresses that come one after another still fill it, with only twice as many.

**Open.** Evicting descriptors to make room would drop acknowledged ones, which breaks a main promise to spare an outage. A higher toll
prices out the honest host first. Closing clients' links to make room would let an attacker push them off their guard. A full seat refuses openly, and nothing is lost.

**Test.** `test_relay_limits.py::test_a_few_sites_cannot_use_up_a_relays_open_files`. Expected to fail: `::test_very_many_addresses_cannot_use_up_a_relays_open_files` and
`Directory.JunkThatPaysItsTollCanKeepAServiceOut`.
