# A test of vanguards failed now and then on a busy machine

**Found by** a model, running the unit tests under ASan on starved cores: 5 runs of 180.

**How it showed.** `VanguardsTest.AStallBeyondAVanguardCostsItNoShare` found that the vanguard had no share.

**Cause.** The test's, not the product's. A vanguard whose quickest handshake is 10 ms slower than the others' gets no circuits, and on a real
clock a busy processor can do that. The test of a silent vanguard's return had the same weakness.

**Fix.** `VanguardsTest` and `ColoursTest` run on a `SteppedLoop`, which has real sockets and a clock that stands still while there is work.
So three tests of colours lose their allowances for a slow machine, and the vanguard must keep a tenth of 300 circuits, where one of 60 was enough.

**Cost.** None.

**Test.** Those.
