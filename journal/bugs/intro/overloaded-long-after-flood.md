# A minute after a flood, a host said that it was overloaded

**Found by** the model tester for histories.

**How it showed.** Single visitors came a minute after a flood, and were all served. For 2 s after each, `status` said "overloaded".

**Cause.** A point reports those that it turned away only with the next introduction, however late. The host took the count as new.

**Fix.** A count that follows over 2 s of silence on that circuit adds to the total, and not to the rate that health goes by.
Sending its age would have changed the wire for nothing more.

**Cost.** None.

**Test.** `DeskTest.ThoseTurnedAwayBeforeALullAreNoSignOfOverload`.
