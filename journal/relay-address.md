# A relay that learns its address

**Problem.** When a home line's address changed, its relay said `healthy` until the authorities next dialled it, up to 3 minutes later. It then told its operator to open the old port. Only dynamic DNS helped.

| Option | Why not |
|---|---|
| Ask the router, by UPnP or NAT-PMP | Two more protocols, often turned off, and wrong behind a second NAT |
| Ask other relays | Anybody can run many, and so give a relay a false address |
| Always follow what the authorities see | One that is reached through a tunnel would publish the home that the tunnel hides |
| A request of its own | The check-in is already there, authenticated, and notices a dead line |
| **`--advertise 0.0.0.0:PORT`, and an extension of the verdict** | Built |

It takes an address that over half of *all* authorities give, and not of those that answer, so the faulty ones cannot move it even during a split. With no majority it keeps what it has.
`Channel::node_address` gives nothing for a client's or a host's link, so the new way to an address cannot reach theirs.

- **It starts from its stored listing.** An enrolment with no address cannot be listed, so a mere restart would get it marked down.
- **It dials only by the IP version that it learns.** A machine with both would reach an authority by whichever its card names first. That version must be the one that all relays have, so a second address is given or named as before.
- **A fixed address is dialled again** when its relay calls from a new one, and the complaint then says where the relay is seen. A relay that checks in by its other IP version is still noticed only by the next regular dial.

**Result.** Behind a simulated router whose old connections fall silent, which is the slow case, it was listed at its new address 25 s after the change. Nearly all of that is the wait before a silent link is given up.
Under four authorities of 0.4.1 it stays unlisted, and says to give its address. A relay of 0.4.1 is healthy under the new ones.
