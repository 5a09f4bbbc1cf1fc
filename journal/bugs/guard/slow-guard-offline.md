# Mostly fixed: behind a slow guard, a live host was `offline`

**Found by** the fault tests ([thin lines](../../thin-lines.md#when-the-thin-line-is-the-guards)), and again by the model tester for overload.

**How it showed.** With the host's guard at 20 kB/s and 6 visits a second, 83 of 120 were told `offline`, and a stream was reset.

**Cause.** There were three.

- A point said gone after 3 s of silence, and ended the registration after 6. The dial to mend that joined the same queue.
- The queue was mostly hellos. Each point sent 32 before any answer, of two cells each, and the guard passed about five cells a second to the host.
- A join reached its rendezvous point, but the reply stood in that queue. At 7 s the host closed the circuit on which the visitor had
  already confirmed a stream, and no resume got through in 45 s.

**Fix.** A point has a third answer, *unheard*, which is neither `busy` nor grounds for `offline`, and which a standby takes as silence. The
registration lasts 30 s. The point tells the host of a silence of 6 s, since the end of its registrations was how a host learned that it had been away.
A point forwards two at a time to a host that is late, and takes its first round trip from the registration. Behind a strained guard, a host keeps
a join that has left for 30 s after its refusal. No guard is left.

**Tried, or wrongly guessed.** We had blamed the host's joins for the queue; the guard's own log of waits showed the hellos. With *unheard* alone nobody was told
`offline`, but 8 runs of 13 reset a stream. A smaller window that still grew with the rate of answers changed little, since late answers come in bursts.
Keeping joins for 15 s was too short while the queue was over 20 s.

**What is left.** In 14 runs of 120 visits after the fix, none was `offline`, and one stream was reset, on a loaded machine. That reset was not traced. Before the last
change to the window, one run in about 40 told 4 visits `offline`, probably because the guard had lost its links to the vanguards, and with them the registrations.

The script then passed 5 runs of 5. With the guard's links to relays reset in the middle, 8 to 12 visits were `offline` in each of 4. Most had waited at a point for 10 s already, so the first "gone"
ended them. Those 10 s now count from when a point last held the registration. That left 0 to 3 in 10 runs of 12, but 18 in one: such a host can take longer to mend its points.
The test showed the bug in 3 runs of 16, with two resets in its second round of visits. In two runs of over 120, 38 and 83 visits were `offline` with no reset.

We traced a third such run, one of 32, with 43. The guard's line drops packets, and its vanguards gave up their links to it as silent: they allow 2.5 s and four round trips for a pong, and had measured
a round trip under 1 ms and no lag. Each link took registrations with it. The host's next registration came 40 s after its last one ended, so the points truly said gone.
In the simulation, that wait is the dials between the guard and its vanguards, which run out at 4 s again and again.

Relays that wait 10 s for a pong and 15 s for a dial did not cure it. With the vanguards restarted twice, 334 visits were `offline` on ten of twelve seeds, against 402 on five. It would also slow every escape from a frozen relay.

It is worse with 200 simulated clients, some of which share that guard, if the host cannot dial a standby. At 20 kB/s none is served, and six seeds of eight have `offline`.
At 40 kB/s one of six has; at 50 and 60 kB/s, none of eight. With its standbys in reach the host served or was `busy` on all of 20 runs at 20 kB/s.

**With leases,** a host that was late before its circuit broke [keeps its registration](../../verdicts.md) for 3 minutes. None of those eight seeds then has `offline`. The visits time out instead, since the guard still cannot keep its links.

**Cost.** A host that dies while a visit waits at its point is `offline` up to 10 s later. The wire changes. A host that is frozen or has lost its power is `timeout` after 14 or 20 s, where it was `offline` after 10, until its points let it go.
Three tests of frozen hosts now expect that. Behind such a guard only 2 to 8 visits of 120 are served, and the rest are `busy`.

**Test.** The simulated `SlowGuard` tests replace one on real processes, whose result turned on which packets the kernel dropped. Two allow only served and `busy`, and
one allows no `offline`. `SlowGuard.VisitsCanTimeOutIfAGuardIsTooSlowToKeepItsLinks` is expected to fail. With the points' old rules put back, seven seeds of eight have `offline` at 60 kB/s. Also `IntroPointTest.ASilentHostIsUnheardUntilItsRegistrationEnds`,
`IntroPointTest.AddsNothingToTheQueueOfAHostThatIsLate`, `VisitTest.AnUnheardHostThatLosesItsPointsHasTimeToMendThem` and `VisitTest.AHostThatOnePointStillHoldsIsNeitherOfflineNorBusy`.
