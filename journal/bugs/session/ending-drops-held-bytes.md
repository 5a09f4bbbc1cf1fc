# Some ways for a session to end dropped bytes that had arrived

**Found by** a model tester. The lapsed lease was [already admitted](../acl/lapsed-lease-drops-last-bytes.md).

| How it showed | Cause |
|---|---|
| A reader was 900 kB behind, and the host restarted. It got 124 kB | The refused resume called `abort`, which dropped what streams held |
| A reader paused over a change of period, after its host had stopped. It got 124 kB of a whole answer | The key watch went on for the ended session, got no proof, and destroyed its `Contact` |
| A confirmed visitor wrote and reset while the backend's backlog was full. 9 of 12 messages never came | A host dropped a stream that had had no Opened, though a promise had confirmed it |
| A private host had no lease for a minute. What waited at its gate was lost | `abort` again |

**Fix.** There is [one way to end](../../one-way-to-end.md), and it delivers.

**Cost.** A host now dials its backend for a confirmed visitor that has sent something and left.

**Tests.** `SlowReader.GetsWhatHadComeWhenItsOwnSideEndsTheSession`, `SlowDial.*`, `PausedReader.*`, `HeldStream.KeepsAVisitorsBytesThoughTheGateIsStuck` and `test_a_paused_reader_keeps_what_had_come_though_its_host_restarts`.
