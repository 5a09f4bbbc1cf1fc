# A funded attacker can fill an arc, or a relay's files

**Found by** a model, by reading and arithmetic (a31).

**How it showed.** Seats that are full of junk refuse a service's descriptor. [Tolls](../directory-costs.md#tolls) make that cost about 18 core-hours a period.
Each network address may hold 1,024 links, so many addresses use up a relay's open files.

**Cause.** Blinding is meant to make junk look like any other descriptor, and a relay cannot tell a stranger's links from clients'.

**Open.** Evicting descriptors to make room would drop acknowledged ones, which breaks a main promise to spare an outage. A higher toll
prices out the honest host first. Closing clients' links to make room would let an attacker push them off their guard. A full seat refuses openly, and nothing is lost.

**Test.** Expected to fail: `Directory.JunkThatPaysItsTollCanKeepAServiceOut`.
