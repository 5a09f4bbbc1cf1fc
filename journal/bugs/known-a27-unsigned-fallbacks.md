# The fingerprint does not cover fallback relays

**Found by** a model, by reading (a27).

**How it showed.** A `[[fallback]]` that is added to a network file leaves its fingerprint as it was, and a first
start dials it.

**Cause.** Fallbacks are renewed while the network's id must stay, and nothing else vouches for them.

**Open.** No fix was tried. The file would have to carry the authorities' proof that each is listed, and the
roster's digest allows no proof shorter than a whole snapshot.

**Test.** Expected to fail:
`test_without_pins.py::test_a_fallback_that_was_slipped_into_the_network_file_is_not_dialled`.
