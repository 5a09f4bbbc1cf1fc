# A network file that an editor had saved lost its fallback relays

**Found by** the second model tester for operators' tools.

**How it showed.** With a byte-order mark, a blank first line, trailing spaces or indentation, the file had the same values, but another fingerprint.
A client ignored its fallbacks, with a false reason, and dialled the authorities. That hits just those who get the file by mail or chat because they are blocked.

**Cause.** Ours, in the [fix of a27](../guard/known-a27-unsigned-fallbacks.md): the file had to begin with its heading, byte for byte. We had thought only of line ends.

**Fix.** The first fingerprint that the file states must be its true one, wherever that line stands.

**Considered.** Looking for the true fingerprint anywhere in the text would let a forger leave the published one at the top, and hide theirs at the end.

**Cost.** None.

**Test.** `test_without_pins.py::test_the_fingerprint_covers_the_fallbacks`.
