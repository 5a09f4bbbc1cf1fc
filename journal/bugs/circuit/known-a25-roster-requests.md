# A directory could make a client call on its guard of the other colour

**Found by** a model, by reading (a25).

**How it showed.** A seat that did not answer made the client ask for news of the roster. It asked the guard that
it followed, which may be of the other colour, and so on no path of that visit.

**Cause.** A client had one follower and one roster for both colours.

**Fix.** `LookupRoster` follows the lookup's own guard for 12 s, into a copy that only lookups of that colour use.

**Considered.** With no request at all, a fetch would wait out a rest of up to 25 s, which is its whole time. Putting
the news in the common roster would let the other guard close its channel, and read the new height from the next `Ask`.

**Cost.** A copy of the chain, about 1 MB at 3,000 relays, from a failed lookup until the common roster catches up.
Marks on pins no longer come sooner because a lookup failed.

**Test.** `test_without_pins.py::test_a_directory_cannot_make_a_client_call_on_its_guard_of_the_other_colour`,
`OriginTest.NewsForALookupComesThroughItsOwnGuardAndStaysBehindIt`.
