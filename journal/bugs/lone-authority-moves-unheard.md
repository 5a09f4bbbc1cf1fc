# Relays never heard that a lone authority had moved

**Found by** a model tester of the operator's tools, as a lead. A test confirmed it.

**How it showed.** A lone authority was started at a new address, and carried its own move. Its relays went on dialling the old one, and never got another entry.

**Cause.** Only relays dial, and only an authority had the entry with the new address.

**Fix.** For 10 minutes after its move has carried, a lone authority dials three relays every 10 s, and stops short of hearing half. A link serves both its ends, so they follow over it. The others
get the entry from those, as they do whenever the authorities fail.

**Wrong guesses.** At first any authority dialled until it heard over half, and a model tester found two faults in that. One that nobody could reach stopped doubting
itself, and marked the rest down. And a backup that was started at another address gave relays its own entries, which forked the roster.

**Cost.** Those dials. If it reaches no relay in those minutes, it must answer at its old address again, or move once more.

**Test.** `test_council.py::test_relays_hear_that_a_lone_authority_has_left_its_address`, `test_a_lone_authority_dials_no_relay_until_its_move_has_carried`.
