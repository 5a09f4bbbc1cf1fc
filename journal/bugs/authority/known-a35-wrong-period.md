# With the authorities down, a wrong clock gave the wrong period

**Found by** a model, by reading (a35).

**How it showed.** The authorities died, and a client was off for some periods and came back with its clock a day slow.
Every visit failed. So did those of a new client with such a clock, which had its roster from a fallback relay.

**Cause.** With no new entry, only the wall clock said how long ago the last one was.

**Fix.** A directory answers a question about an expired period with the present one. If k say so and the client's time is
unconfirmed, that lookup searches there too. The word is unsigned, so nothing is kept: hostile seats cannot send the
client to an odd period for another address. A descriptor is signed for its period, so a lie can only waste a search.

**Cost.** A new reply on the wire. In that state each lookup takes one more round of questions.

**Open.** A host in the same state publishes for the past period. It cannot take the time from its guard, which could
then pick out its descriptor at an odd period, nor from one service's seats, which could so link its services. It would need
a time for each service, for its points, keys and replay memory too. A new node with no fallbacks has nobody to ask, whatever its clock.

What it stored does not help further. It already goes on from its stored time, so it is behind only by the time that it was off, and nothing on its disk says how long that was.
The boot clock would say, but not after a reboot, which is when clocks are lost.

**Weighed for 0.4.1,** on paper: the earlier of the times that its two guards state, used as the wall clock's guess is. One liar could then only leave things as they are. But two could mark the host's descriptors
with an odd period, and so link its address to all its services for certain. That trades a privacy rule for an outage that takes two faults, and that setting the clock ends.

**Test.** `test_time.py::test_a_host_that_restarts_at_once_with_its_clock_set_back_goes_by_its_stored_time` and
`test_time.py::test_clients_with_clocks_set_back_find_a_service_while_the_authorities_are_down`. Expected to fail:
`test_time.py::test_a_host_whose_clock_was_set_back_is_found_while_the_authorities_are_down`.
