# A service's load made a client dial its second guard

**Found by** running `own_load_test.cpp` on 20 seeds, where CI runs two. Seeds 11 and 15 of `AThinLine` had one extra dial. All figures are simulated.

**Cause.** A client dialled for a trial if its link's peak was under 50 cells a second. The peak was sampled only at echoes, and read 29 on a line that was full at 66.
That was the small part. No fixed rate can be right, and two more ways showed as soon as the line or the colours were varied. A third, which moved hosts, had been reasoned and not tried.

| Load | Runs with a dial or a move, before | After |
|---|---|---|
| Ten downloads at 0.5 Mbit/s, with a queue of 2 s | 2 of 20 | 0 of 20 |
| At 0.25 Mbit/s, which is always under 50 cells a second: a queue of 2 s; of 0.3 s | 20 of 20; 20 of 20 | 0 of 20; 0 of 20 |
| At 0.128 Mbit/s, 1 s | 6 of 20 | **1 of 60** |
| One download at 0.5 Mbit/s, beside visits in the other colour, whose idle guard then seemed *silent* | 16 of 20, with the first fix in | 0 of 30 |
| A host's visits grow for 90 s, and 16 of 40 relays carry a fiftieth of their weight | 5 of 16 | 0 of 16 |

**Fix.** An origin assumes nothing of its line or guard that it has not seen.

- The link keeps the queue that a line of 100 kbit/s would have from its cells. A client dials only if an echo was later than that explains.
- A link that nears that bound is tested with bursts of echoes, while its guard is prompt. Half of the best rate is its *room*, which replaces the 100 kbit/s, and bounds the load at which a pin may be left. A load can become usual, but cannot pass for half of a line that it fills.
- A standby is not dialled for silence until eight times the queue that any loaded link shows. Only a link with a queue counts, so on a line with room neither colour learns of the other.

**What failed.** Without the test of room, a client with two visits a second never left a slow guard, and `UsesItsSecondGuardWhileTheFirstIsLate` served 0 of 20 in time.
A burst of 64 echoes at a host of 256 kbit/s seems to have cost it a resuming stream, so a test now ends if its first eight echoes spread out. We had the room replace "twice the usual load", until a guard that slowed after its test was left under a new crowd. Both are needed.
Uploads counted only once the guard gave credit, and moved a client whose second link was open in at least 2 runs of 30. Cells now count as they are sent, and none of 30 moves.
Bursts must not count as load, or each test calls for a larger one.

**Cost.** A host of `slow-machine` tests each guard about twice, with 70 to 600 echoes, and one on links of 450 ms sends about 2,500. A client whose guard dies during a download that queues for 200 ms dials 1.6 s later.

**Left.** The run at 0.128 Mbit/s had an echo 450 ms late on a link that had been idle, and was not traced further. A vanguard has no room of its own, and goes by its guard's.

**Test.** `ServicesLoad`'s `AThinnerLine` and `ALineThatTheOtherColourShares`, `LimitedGuard.AClientsOwnUploadsDoNotMoveIt`, and `GuardsInUse.VisitorsWhoFillAnOverratedGuardByDegreesDoNotMoveIt`. Like loads failed on the earlier build, run as scenarios; the uploads' test failed only on some of 30 seeds.
