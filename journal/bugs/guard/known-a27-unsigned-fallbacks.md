# The fingerprint did not cover fallback relays

**Found by** a model, by reading (a27).

**How it showed.** A `[[fallback]]` that was added to a network file left its fingerprint as it was, and a first
start dialled it.

**Cause.** The fingerprint was the network's id, which must stay while fallbacks are renewed. And no command worked
it out from a file, so people could compare only a comment.

**Fix.** A file with fallbacks has a fingerprint over the id and them, which `network fingerprint` prints. A node
ignores fallbacks that the fingerprint in the file's heading does not cover.

**Considered.** The authorities' signatures would need a new ceremony for each renewal, and the roster's digest allows
no proof of a listing that is shorter than a snapshot.

**Cost.** A file from 0.2.0 cannot be told from an edited one. It opens, with a warning, and its first starts ask the
authorities until the file is made again. Each renewal has a new fingerprint to publish.

**Test.** `test_without_pins.py::test_a_fallback_that_was_slipped_into_the_network_file_is_not_dialled`,
`test_the_fingerprint_covers_the_fallbacks`.
