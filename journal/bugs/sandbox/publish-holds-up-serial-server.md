# A published server that took one visitor at a time served ten a second

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** The server read each request to its end, and needed 4 ms for it. Of 300 visitors at once, some waited over 30 s.

**Cause.** A visitor's end is held until a poll sees its bytes read. That poll backed off while the connection was in the backlog,
so the server waited up to 250 ms for each end, and the next visitor's poll backed off meanwhile.

**Fix.** When a visit ends, the next one's poll starts afresh. With the tester's script, on loopback, 1,200 visits took 8 s, where
0.4.0 took 54 s for 577. That is one run of each.

**Test.** `Splice.PassesAHeldEndSoonAfterReadingThatWasExpected`. No test shows that `run` calls for it, since that would be timed.
