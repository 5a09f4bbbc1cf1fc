# A test of guards read another test's connections

**Found by** a sanitized run on busy cores: `test_without_pins.py::test_a_directory_cannot_make_a_client_call_on_its_guard_of_the_other_colour`
raised a `TypeError` as it read the output of `ss`.

**Cause.** The test's. `ss` prints no `bytes_sent` for a connection that has sent nothing yet. The test also shared its source address with one in
`test_keeping_pins.py`, whose client dials again and again. Whose connection it was in that run is not known.

**Fix.** Such a connection is left out, and the test has an address of its own. The assertions are the same.

**Cost.** None.

**Test.** That one.
