# The test of a full directory failed now and then under sanitizers

**Found by** CI: `test_repair.py::test_a_full_directory_refuses_in_words_and_evicts_nothing` waited 120 s for "is full".

**Cause.** The test's, not the product's. Its directories had room for nine descriptors, and the last three cost a toll of
2,048 to 8,192 tries on average. Forty services paid side by side, and began again whenever the toll rose. So the wait was
a random amount of work, divided by the machine's speed: 23 to 43 s in four ordinary runs, and 66 to 105 s in three sanitized ones.

**Wrong guess.** That a large toll was never paid, since one directory alone cannot demand it. A trace of the stores showed them filling steadily.

**Fix.** The directories have room for three, so the highest toll is 1,024 tries. The assertions and the 120 s are the same. Twelve sanitized runs,
three at a time on four cores, took 7 to 27 s for the whole test. `Paying.OneSeatsLargeTollIsPaidOnlyIfAQuorumNeedsThatSeat` pays the large tolls, on a stepped clock.

**Cost.** None.

**Test.** That one.

## Again, with 0.5.0's toll

The steeper toll made a store for three cost at least 8,192 tries for each place, and nobody changed the test. It took 66 s in an ordinary build, and ran out its 120 s once in a sanitized one on a loaded machine.

The first host now publishes to roomy directories, which then restart with room for one. So no toll is owed, and those that hold its descriptor are full at once. The assertions, the 40 services and the 120 s are the same. Twenty sanitized runs under load passed. Tolls are still paid in `publisher_test.cpp` and `directory_test.cpp`, but no longer by a real process in any test.

**The stall.** In the failed run the host solved six tolls in 100 s, and those services then stayed unpublished with no reason given. Slices of work are booked 4 ms apart on the host's own loop, however long they take. So our guess is that on a machine several times too slow they leave no time to publish.

The guess was [half right](tolls-take-the-loop.md). With that fixed, the test has stores for three again, and real processes pay to fill them.
