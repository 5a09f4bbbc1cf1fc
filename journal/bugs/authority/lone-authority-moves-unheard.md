# Relays never heard that a lone authority had moved

**Found by** a model tester of the operator's tools, as a lead. A test confirmed it.

**How it showed.** A lone authority was started at a new address, and carried its own move. Its relays went on dialling the old one, and never got another entry.

**Cause.** Only relays dial, and only an authority had the entry with the new address.

**Fix.** For 75 entries after its move, or about 10 minutes of running, a lone authority sends a nonce to its card's address every 10 s. If that arrives in its own process,
it dials three relays, and stops short of hearing half. A link serves both its ends, so they follow over it. The others
get the entry from those, as they do whenever the authorities fail.

**Wrong guesses.** At first any authority dialled until it heard over half, and a model tester found two faults in that. One that nobody could reach stopped doubting
itself, and marked the rest down. And a backup that was started at another address gave relays its own entries, which forked the roster.
Then any process dialled for 10 minutes by the clock. So a copy that ran in those minutes still forked the roster, and an authority that was off for them never dialled.
An answer with its key at the card's address shows nothing, since the original gives one to a copy.

**After those 10 minutes.** Dialling for ever would let an old copy fork the roster, so from 0.4.0 a person decides: `relay --card` takes the new card.
It only adds addresses at which the check-in dials a key that the roster already names, so a false card gains nothing. The roster comes over that link,
and one such relay is enough for the rest.

**Fixed in 0.4.1.** The limit is for a copy that was made after the relays came. So an authority that has heard none since its move goes on dialling, and keeps that in the file `move`.
A copy from before they came dials too, if it runs at that address, as one from the first 10 minutes always did. `--card` is left for an authority that can dial no listed relay, or has lost that file.

**Cost.** Those dials. It must be able to reach its own address, as the move's vote already demands.
A copy on which a move is voted is an authority that runs twice, and cannot be told from one that has moved.

**Test.** In `test_lone_authority.py`: `test_relays_hear_that_a_lone_authority_has_left_its_address`, `test_a_lone_authority_dials_no_relay_until_its_move_has_carried`,
`test_a_copy_of_a_lone_authority_that_has_just_moved_dials_no_relay` and `test_a_lone_authority_that_was_off_after_its_move_still_tells_the_relays`.
`test_a_lone_authority_tells_relays_that_were_off_for_long_of_its_move` fails without the last fix.
The card: `test_relays_that_were_off_for_long_find_a_lone_authority_once_one_has_its_card`.
