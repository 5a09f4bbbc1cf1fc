# A capped host was busy for minutes after its visitors had left

**Found by** a model tester.

**How it showed.** Sixteen uploads of 1 MB were cancelled under a cap of 50 kB/s. Every visit was `busy` for five minutes, on an idle line.

**Cause.** Each first window had arrived at the line's speed. A reset waits behind those bytes, and they went on taking turns.

**Fix.** Once a stream's sender has gone, what it left is written without turns. The cap slows an upload by withholding credit, and there is nobody left to slow.

**Cost.** Those bytes are never charged. So cancelled uploads of under a MiB no longer make a host `busy`, and its line can take more of them than the cap. One session could do that before, with many streams.

**Test.** `CappedSession.HoldsNothingForAVisitorWhoHasLeft` failed without the fix.
