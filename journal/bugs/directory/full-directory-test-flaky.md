# The test of a full directory failed now and then under sanitizers

**Found by** CI: `test_repair.py::test_a_full_directory_refuses_in_words_and_evicts_nothing` waited 120 s for "is full".

**Cause.** The test's, not the product's. Its directories had room for nine descriptors, and the last three cost a toll of
2,048 to 8,192 tries on average. Forty services paid side by side, and began again whenever the toll rose. So the wait was
a random amount of work, divided by the machine's speed: 23 to 43 s in four ordinary runs, and 66 to 105 s in three sanitized ones.

**Wrong guess.** That a large toll was never paid, since one directory alone cannot demand it. A trace of the stores showed them filling steadily.

**Fix.** The directories have room for three, so the highest toll is 1,024 tries. The assertions and the 120 s are the same. Twelve sanitized runs,
three at a time on four cores, took 7 to 27 s for the whole test. `Publisher.PaysOneSeatsLargeTollOnlyIfItCannotDoWithoutThatSeat` pays the large tolls, on a stepped clock.

**Cost.** None.

**Test.** That one.
