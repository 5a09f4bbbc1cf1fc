# A half-close that met a reset hung the stream

**Found by** a model tester. It came with [resets that wait behind the bytes](../../resets-behind-bytes.md), and was in no release.

**How it showed.** A backend answered and reset just as its visitor half-closed. 16 of 770 streams got the bytes and then nothing, and their files leaked. Backends met the same.

**Cause.** A reset waits until the reader's kernel has acknowledged the last bytes, which only a poll shows. An event that might end the wait stopped the poll's timer, and counted on the `settle` that follows to start it again. One such event, the reader's own end, came after `settle`.

**Fix.** An event brings the poll forward and never stops it, so no order of calls can lose it. None of 6,922 streams then hung.

**Wrong guess.** That the wait had lost a time limit. It needs none.

**Test.** `SlowReader.MayEndItsOwnDirectionWhileTheResetWaits`.
