# Open: a stream is reset behind a last guard that stalls

**Found by** [the whole target](../../whole-target-0.5.0.md), in which four requests were reset though neither end was cut off. 3% of the machines were cut at 110 s, and 2% of the relays ran for 120 ms in every 4 s.

**What its logs show,** to a slice of 10 s:

| Request | Began, s | Reset, s | The client's first guard |
|---|---|---|---|
| A visit | 90 | 140 | Was on a machine where two relays froze, at 100 and 105 s |
| A visit | 100 | 150 | Was on the slowest relays' machine, and its visits timed out from 100 to 150 s |
| A chat | 110 | 150 | Not recorded |
| A chat | 120 | 160 | Not recorded |

So each fits a session that lost its path at a freeze or at the cut, and gave up after its 45 s. The two visits' hosts kept their guards and served others throughout.
The logs have no client's other pins, so **the rest is inference.** `tools/crowd` now records them for each reset, and each host's vanguards.

**In the simulation** one stream is open, on links of 50 ms, when some of its client's pins freeze (F) or stall (S) in that way. Ten seeds each:

| Guards, in order | Vanguards | Reset | The next byte took, s |
|---|---|---|---|
| F; FF; SF; SS; FS | Well | 0 | 4 to 10 |
| F; FS; FF | Up to three bad | 0 | 4 to 11 |
| SSF; SFF | Well | 0 | 4 to 24 |
| FSS | Well | 0 | 24 to 28 |
| FSF | Well | **4** | 24 to 32 |
| FFS | Well | **9** | 32 |
| FFF | Well | **10** | |
| F | SSSS | **5** | 27 to 39 |

Every reset came after 44 to 47 s, as in the logs. By the run's shares, about 1 client in 15,000 had three such guards in a colour. With 10,000 chats and 13,000 visits under way that gives one or two resets, and its full machines would add to that.
That was at 35b04fb5. With the later changes for 0.5.0, FFS resets 3 streams of 10.
A random mix of 300 relays, 3,000 chats and slightly more faults gave none in one run.

**Why it is not fixed.** Behind such a guard each round trip takes 4 s. A link, a trunk, a stem, a hello and a greeting need about seven, after the time to give up two guards.

| Cure | Why it was not built |
|---|---|
| Turn to a fourth guard | Whoever can break or delay a client's guards could then walk it onto others |
| Try for longer than 45 s | A dead path's error is promised within a minute, and a host of 0.4.1 forgets the session after 50 s |
| Keep links and circuits open behind all three | Every client would show its address to three guards at all times, and pay their packets |

**Test.** `LastGuard.CanBeTooSlowToResumeAStreamIfItStalls` is expected to fail, on the first of 40 seeds that shows it. After a change of timing in origins, 5 seeds of 24 did, and none of the three that it first had. `LastGuard.CarriesTheStreamsOfTwoThatAreLost` is its control.
