# One start on another network erased the guards

**Found by** the model tester for privacy.

**How it showed.** After one start with another network's file, a client back on its own network asked an authority
and drew new guards.

**Cause.** Another network's `guards` was taken for none, and overwritten.

**Fix.** The pins of a network that is [not in use](backup-has-other-guards.md) go in `guards-` and the start of its fingerprint. A file from 0.1.0 names no
network, so if the roster beside it is another network's the start is refused. An emptied `guards` now gets a
message that says what to do.

**Considered, and wrong guesses.** Refusing every such start would break a developer who makes a new test network
each day with the default folder.

**Cost.** None. The roster is still replaced, and is fetched again from the stored guards.

**Test.** `test_keeping_pins.py::test_a_start_on_another_network_leaves_the_first_ones_guards` and
`::test_an_emptied_guards_file_gets_a_message_that_says_what_to_do`.
