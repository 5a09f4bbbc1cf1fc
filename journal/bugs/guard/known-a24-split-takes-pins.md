# A split can take all of a node's guards of a colour

**Found by** the fault tests (a24).

**How it showed.** A client on the large side of a 21 s split had its three guards of a colour on the small side, and failed 16 visits.

**Cause.** Pins change only on the roster's signed word, which takes longer than that, and never comes if the authorities still reach them.

**Open, and there is no safe cure.** A node sees the same thing in a split as when whoever runs its line drops packets to
three addresses. So any rule that ends the outage gives that attacker the same result, and there are only three other ways in.
A new guard lets it repeat the cut until its own is drawn. A guard of the other colour may be the entry for both ends of a visit.
More stored guards only raise the number of addresses to drop, and give it more to choose from. The design prefers the outage.

**Test.** Expected to fail: `test_without_pins.py::test_a_client_outlasts_a_split_that_takes_its_guards_of_a_colour`.
