# Relays never heard that a lone authority had moved

**Found by** a model tester of the operator's tools, as a lead. A test confirmed it.

**How it showed.** A lone authority was started at a new address, and carried its own move. Its relays went on dialling the old one, and never got another entry.

**Cause.** Only relays dial, and only an authority had the entry with the new address.

**Fix.** An authority that hears at most half of its relays dials three of them every 10 s. A link serves both its ends, so they follow over it. The others
get the entry from those, as they do whenever the authorities fail.

**Cost.** Those dials, while most relays are out of reach.

**Test.** `test_council.py::test_relays_hear_that_a_lone_authority_has_left_its_address`.
