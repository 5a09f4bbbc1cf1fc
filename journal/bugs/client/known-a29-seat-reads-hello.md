# A seat could read a hello, and tell a public service from a private one

**Found by** a model, by reading (a29), and by comparing the promises with the threat model.

**How it showed.** A directory is promised not to tell private from public, or to link periods. But two seats of every public service
held a circuit from its host, whose breaks link periods. One that knew the address could read each first visit's port and rendezvous point.

**Cause.** [The hello rode in the lookup](../../ride.md) by default. The client has no key of the host's then, so it can seal the hello only under the address.

**Fix.** Hosts keep no points at seats, and clients send no such hello, unless each is given `--separate-hello=false`.

**Considered.** Decoy points and hellos for private services would hide which are public, but would give every seat the breaks, and leave real hellos readable.

**Cost.** A first visit takes 18.5 link round trips, not 14.5, about a fifth more messages, and 13% more CPU over all nodes. A host has two circuits fewer for each service.
The simulation's scenarios still ride unless they say `hellos = "separate"`.

**Test.** `test_ride.py::test_no_seat_is_shown_a_hello_or_a_host_unless_both_ends_ask`.
