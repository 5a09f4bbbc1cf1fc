# Steady readers were reset when there were many

**Found by** the model tester for streams.

**How it showed.** Of 700 downloads, each read at 10 kB/s, 193 were reset.

**Cause.** Every stream may hold 1,088 KiB, so about 470 fill the budget, and eviction was the only answer to
that.

**Fix.** Past half the budget a receiver sends a Credit of zero, which asks the sender to leave 984 KiB of its
credit unused. The stream goes on with 128 KiB. A host that is so short promises no stream in its greetings,
so that the request comes before the data.

**Considered, and wrong guesses.** A smaller first credit on the wire would have split 0.2.0's clients from
new hosts, and credit cannot be taken back. A Credit of zero was always legal and meant nothing, so old peers
ignore it. Setting windows aside lets quiet streams use up the budget. Withholding acknowledgements stops a
whole session for one reader.
My first version gave the full window back when memory was free again. All readers then took it at once, and
were reset after all.

**Cost.** While memory is short, a stream moves 128 KiB in a round trip. Past about 2,300 full streams, or
with peers that do not hold back, buffers are still dropped.

**Test.** `Windows.SteadyReadersAreSlowedAndNotReset`. `PastTheBudgetTheOldestDataGoesFirst` now needs 84
streams to pass its budget, and not 12.
