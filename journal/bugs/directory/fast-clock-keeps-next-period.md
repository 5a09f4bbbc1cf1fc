# A client with a fast clock kept the next period's descriptor

**Found by** the model tester for the directory.

**How it showed.** A client whose clock was past the next rollover visited before its time was confirmed. Once the
host restarted, that client got `offline` until the rollover.

**Cause.** It had cached the descriptor that was published ahead, and a later period outranked whatever the present
one's seats showed.

**Fix.** That of [known-a34](known-a34.md): a quorum's answer replaces the cache, whatever its period. No rule for
clocks was needed.

**Cost.** None.

**Test.** `test_seats.py::test_a_visitor_whose_clock_was_in_the_next_period_follows_a_restart`.
