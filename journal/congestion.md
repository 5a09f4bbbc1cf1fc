# A network whose links are full

The [run at the whole target](scale.md#the-whole-target) collapsed after a cut, and stayed down. The
[rules](../docs/protocol/overload.md) that came of it are here with their reasons. They were not enough for more relays: see
[the shared window](shared-window.md).

## How we worked

Every figure is from `bench/scale/rehearse` with `--size 0.006 --relays 87 --flood 0 --flooded 0`: 29 workers, 9,000
clients, 2,400 services, and 60 visits and 30 dead lookups a second. `PACKETS` limits what each machine sends. Calm
traffic is about 850 packets a second for each, and 1,000 while services publish. With no limit, the cut raises that to
2,400 for eight seconds, and the return to 2,200.

Guessing failed at once (the first row below). What worked was a throwaway build that counted stems, hedges, refusals,
attempts, lost points and pings in each role, every 5 s. Each step removed the largest count that had grown.
Runs shared their machine, and which relays are hot differs in each, so only large differences mean anything.

## The steps

At 1,900 packets a second. Rows from the second on have publishing under way at the cut.

| Step | Success while cut off | Afterwards | What the counts showed |
|---|---|---|---|
| Before | 46%, then under 1% | Never recovers | 80 dials a second for each machine, and rising |
| Relays refuse any hop for their lag, and stretch link limits | 1 to 3% | Never. It fell over at the start of publishing, with no cut | Links held, but a failing visit cost twice the packets of a good one |
| Only first hops are refused, from 100 ms. Patience follows the newest first hop. A standby must answer first. Idle clients spread their repairs | 84 to 89% | Still 87 to 91% | 14 stems for each visit, where 3.3 is calm |
| No hedges or stock while first hops lag | 62 to 75% | Still 61 to 79% | Hosts lost and replaced 30 points a second, each with a new descriptor |
| Refusals from 40 ms. A failed dial is not held against a point, and repairs are put off | 93 to 100%, in two runs | Recovers in about 35 s | Visitors tried listed points whose repair was put off |
| Only *new* points are put off. No middle hop is refused | 86 to 96%, in two runs | 50 s in one, and not in 80 s in the other | A sixth of the machines stayed 400 ms late, and everyone else hedged |
| Middle hops are refused from 200 ms | 94 to 100% | 45 s | Most failures were `offline`, for hosts that were 10 s late in mending |
| The same from 100 ms | 95 to 97% | 70 s | Hosts were refused by their own vanguards |
| From 200 ms, and a strained visit waits longer and asks less (kept) | 98.3 to 100%, in three runs | 35 to 50 s | |

At 1,300 packets a second that build still collapsed, in three runs of three.

| Step, at 1,300 | Success while cut off |
|---|---|
| An origin's link waits 10 s, idle clients back off at once, and the pause after a refusal is 4 times the lag | 56 to 85% |
| The pause is 16 times the lag, and one first hop in 32 passes | 88 to 100%, and it recovered (one run) |
| First hops are refused that hard only while other relays refuse too (kept) | 9 to 76% and 57 to 88%, with no recovery in 100 s |

The last step lost ground here. We kept it because without it an upload on a guard's own line would have shut out nearly all of that guard's users.

## What we had wrong

**We thought that the dials were the cause.** They were the last stage. With links that never closed, the network stayed
just as dead. The cause is that delay multiplies work: every time-out was learned at 50 ms, so at 400 ms everything
was hedged, doubted, dropped and built again. A network at half its capacity cannot come back if delay doubles its work.

**We thought that the rules for CPU would carry over.** There a refusal is almost free, since it saves a handshake. Here it
costs the same packet as an answer, and an origin asked again every 200 ms.

**We aimed at too long a queue.** A share that grows with the lag settles wherever it sheds enough. Between 100 and 400 ms that
was a delay at which visits took 8 s and points took their hosts for dead. It has to settle below the origins' patience.

**We thought that the door was enough.** Refusing only at guards wastes nothing, and lets nobody steer a path by filling honest relays.
But a hot machine's packets are mostly for circuits that cool guards let in. Middle hops are refused later than first ones, and a
relay that is full of CPU could already be made to refuse them.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a relay sees its queue | Pings on random links that it dialled; the least of four | The kernel's round trip is stale on an idle link, and includes delayed acknowledgements. Timing real handshakes lets a client choose the links, and so make a relay refuse. |
| A queue that bulk has made | Refuses nothing | Any download fills a home router's buffer. Whoever sends bulk through a relay can thus switch the rule off, which leaves it as it was before. |
| A queue that another program has made | Refuses first hops only from 400 ms, unless neighbours refuse too | Forgetting a lag that lasts would also forget a real overload. |
| When a standby guard takes over | When it answers first | A longer fixed wait slows every real failure. The race costs nothing, since the standby had to be dialled anyway. |
| How long idle clients back off | By the network's size, up to 2 minutes, and a visit ends it | At 10 s, 5,000 clients with six silent guards send thousands of SYNs a second. That matches the 9,600 of the full run. |

At first one lag served both of an origin's guards. A [reading](code-reading.md) showed that a guard could signal with it, so each colour has its own.

## What it costs

- A client whose own link jitters by over 60 ms, or is busy with a download, does not hedge. A frozen relay then costs it 3 s.
- In a large network, a client whose guard has just failed or come back builds its next visit's circuits when they are needed.
- A service that is really dead takes 20 s to be called `offline` behind a strained guard, in its first 30 s.
- A busy relay sends 2.5 pings a second, and 6 while they come back late.
