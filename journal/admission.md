# Admission: how a host learns what it can take

## The problem

Every introduction costs a service a circuit. Tor's service takes all that come, queues them, and
drops the overflow unanswered: on the yardstick it tops out at 24,000 visits a minute, and offered
60,000 it leaves 79% to time out. We promise an explicit busy, and want the refusal made at the
introduction point, before the flood crosses the service's guard. So the point needs to know what the
host can take, and no operator can know that number: it is CPU on one machine, bandwidth on another,
and a slow backend on a third.

## Credits are a window, not a rate

A credit is the number of introductions that a point may have unanswered. Each answer returns one.
The host holds an answer back until the introduction's turn comes, so the flow clocks itself to the
host, an idle service needs no refill messages, and a frozen host shows as an answer owed. A power of
two is coarse, but it only sets how much of the queue stands at the host, not the throughput.

## The first signal for capacity

Considered, and not built:

- **Loop lag.** It sees CPU and nothing else, and a host throttled by being paused 80 ms in every
  100 always lags, however little it is asked to do.
- **Mean join time.** The visitor names the rendezvous point, so a flooder could stall its own joins
  and talk the host down to nothing.

Built, and later replaced: the *quickest* join of each short round, against the usual. Any queue of the host's own
delays every join, and a visitor can delay only its own. The backend is the exception, since it is
dialled after the join; it has its own test (connections left pending), and answers busy.

## What went wrong on the way

Figures are from `tests/unit/intro/admission_test.cpp`: real points, desks and admission, a
simulated machine, 50 ms links, two seeds. "Queue" is the delay at the machine, which open streams
would feel, in seconds 10 to 20 of a flood of five times capacity. "p95" is from an honest client's
first try to hearing accepted, which is 0.4 s when calm. Solving time is not simulated.

| Controller | Queue at 400/s | Queue at 40/s | p95 | p95, flood stalls its joins |
|---|---|---|---|---|
| Double while quick, times 0.8 when slow | up to 3.17 s | 4.5, 5.1 s | 2.3 s | 0.42 s |
| Growth and cuts tied to throughput | 0.24 s | 0.13, 0.10 s | 2.1 s | 2.9, 3.8 s |
| And the unpaid are shed after 0.5 s in a flood; growth is free while joins stall | 0.24, 0.19 s | 0.13, 0.11 s | 1.7 s | 0.98 s |

The first guess was that a window cannot run away, because it clocks itself. It ran from 128 to 1,024
where about 120 was right, and took 17 s to come back. The quickest join of a round is the one that began
before the queue did, so the signal is two doublings late. And a slot is released after a second so
that stalled joins cannot hold the host, which under a long queue turned the window into a rate above
capacity. Little's law gives the right limit in one step: throughput times the tolerable delay.

The second guess was that a queue ordered by work is enough for honest clients. But their first try
has no work, so they stood in the flood's queue for seconds only to be told to pay. In a flood the
kind answer is a quick one.

Throughput stayed at 99% of the simulated capacity. A sudden crowd at 85% of capacity, and 2,000
visitors in one instant, were served with no busy reply (p99 0.78 s; longest 1.6 s).

## On real processes, on a starved machine

The first runs were the yardstick's `popular`, shortened (48 clients and 8 s steps, or in one run 192 and 15 s; one host thread), on
a machine so loaded that the whole test network got 3 to 8 cores. It needs about 11 ms of CPU a visit.

| Offered a minute | Served within 10 s | Host |
|---|---|---|
| 12,000 | 100%, p99 1.04 s | 1.44 ms of CPU a visit |
| 24,000 (three runs) | 100% with p99 1.45 s; 20%; 85% | 1.06 ms a visit in the first |
| 30,000 (two runs) | 3%, 29% | |
| 50,000 | 7% | 0.10 of a core |
| 100,000 (five runs) | 0.2% to 2.5% | under 0.13 of a core |

So these say nothing yet of the host's own capacity, but they show a fault. When the *relays* are
short of CPU, every join is slow, the host takes the delay for its own, and it cuts its limit to the
floor while it sits idle. The clients that it turns away then retry and solve puzzles, which keeps the
relays slow. Three things were changed: a cut goes to no less than a third (one round had gone from
128 to 8), the floor adopts a slow network as usual sooner, and solvers run at the lowest priority.
They did not end the collapse.

## Timing stems in place of joins

A join crosses a middle and a rendezvous point, which are not the host's to worry about. Its CPU, its
link and its guard all lie on the first hop of a stem, and its vanguards on the second. No visitor
can delay either. Three forms were tried in the simulation:

| Form | Result |
|---|---|
| First hop, and whole joins with a loose allowance | With 1.2 s added beyond the guard, half the offered visits were served. Rounds ended before any join had, so the cuts never ran long enough to be judged |
| The same, with rounds that wait for a join | Behind slow vanguards the queue reached 88 s. Slots are released after a time, so the window became a rate, and the backlog was then excused as somebody else's |
| First and second hops, and slots held for four times what those predict | Queue at the vanguards 0.3 to 0.4 s. With 0.3 or 1.2 s added at the guard or beyond it, the full rate is back within 8 s |

The guard can be slow for reasons of its own too, so each cut is an experiment. Halving the load at
least halves a queue that the load made. If the delay stays, it is excused and the limit goes back.
The experiment has a price: 300 to 1,150 busy replies, of 4,800 introductions, in those runs.

A hedge is a second introduction, and a visitor hedges after about 150 ms of extra wait. So any queue
at a host would multiply its load. A point now says `crowded`, and the visitor waits 2 s longer. This
came from reading the code; it was not measured apart from the rest.

## On real processes, on a machine of their own

From `bench/flood/measure`, as p50 and p95 of honest visits in seconds. A calm visit takes 0.94. The
first two rows are single runs of 9 to 15 s, and the flood of the first reached only 6,000 a second.

| | `fivefold` | `pulses` | `fifth` | The neighbour in `fivefold` |
|---|---|---|---|---|
| Stems timed | 4.2, 5.0 | 3.8, 5.2 | 2.4, 4.1 | 1.07, 1.11 |
| And full when the loop has no idle time | 1.9, 2.6 | 1.7, 3.3 | 2.6, 4.0 | 1.57, 1.70 |
| And 8 starts in a turn, not 32 (worst of three) | 1.35, 1.9 | 0.95, 1.6 | 1.4, 2.1 | 1.05, 1.19 |

We had assumed that a host at 100% of a core shows delay. It did not: the cap on starts in one turn
of the loop was the real limit, the first hop stayed quick, and the host never said full. So points
queued the unpaid for their whole 2.5 s. The simulation has no loop, and could not have shown it.

The second fault was two constants in two files. A turn started up to 32 joins and 16 stems, so a
saturated host had no stem ready, and under a throttle each turn took a whole cycle.

The load tool had faults of its own. With two puzzles in hand for each thread, and its loop
saturated, it paid for 304 introductions in 12 s. And up to one in a thousand ended in a refusal,
which stopped once the tool waited for its rendezvous to be built before introducing.

## Behind a slow guard

With every relay held to 4 MB/s, a flood of 1,400 a second showed the experiment's weak point. A stem
pool goes on building for the peak that it last saw, so halving the joins did not halve the traffic.
The host excused its own queue and restored the limit, and introductions began to be answered gone.

| Rule for an excuse | Gone, of 21,000 | Honest visits served, of 750 |
|---|---|---|
| The load is halved and the delay stays | 17,759 | 710 |
| And the delay has stopped growing (dropped) | 12,323 | 644 |
| In place of that, the cuts have lasted 2 s (kept) | 0, 0, 3,460 | 750, 750, 735 |

We blamed the stem pool for what was left, and were wrong. Logs at the points showed them giving the
host up 0.1 to 0.5 s after they had last heard from it, with 1,900 introductions unanswered. The
queue was on the host's circuit, on the way *in*. That circuit is busy, so relays put it behind the
quiet ones, among them the stems by which the host times its guard. The host saw an empty lane, and
doubled the credit to 2,048. Only the point can see that delay, so two things changed there:

- It forwards at the pace of the answers, whatever the credit.
- A host is gone after 3 s of *silence* with an answer owed. One that speaks has the whole 6 s that an
  introduction may take. A frozen host is found as soon after its last word as before, and no wait
  is longer than its old bound.

Gone fell from 2,025 and 8,085, in two runs just before, to none in the next runs. Honest visits
behind such a guard then had a p95 of 3.5 to 7.5 s, and far worse in one run on a starved machine. Later
runs were mostly better, but one in three still failed ([below](#where-silent-introductions-died)). The limit still swings,
between about 30 and 120.

## Where silent introductions died

Three kinds of run broke the accounting: one `slow-guard` in three, anything starved of CPU, and crowds past the
test machine's capacity. We made the first fail every time by holding relays to 2 or 2.5 MB/s, and the second by
putting the network on two CPUs. Then we logged why each point gave a host up, and the stage of each late introduction.

We had guessed at a heartbeat or a ping stuck behind data. No link was lost to silence, and the points had heard from
the host 0.0 to 0.2 s before nearly every time that they gave it up.

| Cause | How it showed | Now |
|---|---|---|
| One introduction reaching 6 s ended the whole registration | Hundreds told gone at once. The host took 1.2 to 6.6 s to register again, and then replaced the point for dropping it | That one is told busy, at 5 s |
| Quiet channels took turns cell by cell | Behind a crowd of one-cell handshakes, a point's circuit moved one cell for each pass. Answers took 5 s while stems looked healthy | A channel whose cells are late keeps its turn |
| Under a bandwidth limit bulk got an eighth of an eighth | Found by reading. In the test for it, 1 cell in 190 | It goes first in its share |
| A relay at its limit went on taking circuits | Most of the silent had no circuit to the point after 12 s | It refuses by the wait on that link |
| A refusal cost a whole cell, which as a channel's last went ahead of all others | See the next table | It is a notice of 8 bytes |
| A join had 8 s, however long the introduction had waited | Accepted, and then nothing in 12 s | 7 s from the point, and then a sealed busy |
| The load tool began 256 introductions in each turn of its loop | Starved, its turns were long, and each handshake waited for one | Four. It falls behind, and the benchmark says so |
| The tool's 12 s ran on through repeats | One that had been given errors for 11 s was "silent" a second later | Each try has 12 s. The 10 s for balance still count from the first |

Reading found three more ways to call a live host gone, and each has a test: a stall of the point itself, a puzzle checker that
gets no CPU, and a host that is silent only because nothing has reached it.

Single runs, of about 28,000 introductions at 2 MB/s:

| | Silent | Tries told gone |
|---|---|---|
| Before | 5,664 | 1,701 |
| All but the cheap refusal (6 CPUs; 11 CPUs) | 2,367; 7,607 | 0; 0 |
| All of it (a trial build; the final one) | 3; 28 | 0; 0 |

So refusing did not help until it was cheap. Origins ask again after a refusal, and each refusal took the place of a reply.

On three CPUs, 2,693 of 13,352 were silent before, and none in four runs after. But the tool then sent only 8,000 to 9,000, so
much of that gain is the tool's own queue going. Harder runs still had silence at 12 s: 22 of 4,756 on two CPUs, 54 of 16,816
with a flood of 4,000 a second, and 862 of 13,053 and 2,877 of 8,665 with relays both starved and held to 3.3 MB/s. To tell late from lost we let it wait 60 s, with a flood of 4,000 a second: in two runs all
27,873 were answered, the last after 23 s, and none more than 8.9 s after reaching its point. On two CPUs, 10 of 11,711 were not,
and 4 got both busy and a greeting.

**Why the host learns ages.** If the point says busy for a hello that the host then joins, there are two replies. The
host must know which are too old, and cannot see the queue on the way to it. Clocks need not agree for that: the
quickest message sets the zero.

**Tried and dropped.**

- Closing the client's circuit when the host is neither just heard nor 3 s silent. It is truthful, but it is no reply, and the
  random-fault test rightly failed.
- Empty answers for 7 s after any wait at all. Not run: a host of a thousand services would add 17 cells to each visit, just
  when links are full. They are earned by introductions.
- Letting the host's limit grow slowly near its last cut, against the swings. At 3.3 MB/s it served 1,000, 433 and 951
  honest visits, against 778, 993 and 1,000, on unequal CPUs, and it failed a simulation.
- Making the tool wait for ready stems, as a client does. Not run: it would have hidden the refusals' cost.

**Crowds.** In starved runs about nine in ten of the visits that had no answer at 9.5 s had not yet reached a point. Nobody can truthfully
call those busy, and a client keeps them for up to 30 s. Three `four-cores` runs on one machine then left 0, 0 and 3 of 240,000.
Twice the new build served far fewer than the old in such a run, and we suspected it. Side by side, with CPUs swapped, the old served
1,563 and 5,970 and the new 6,119 and 1,965: the CPUs decided it.

**Left.** Two `slow-guard` runs in thirteen served only 797 and 705 honest visits, with the accounting whole. We think that the host shared
its guard with flooders, since tighter limits look the same, but neither run was traced.

## Signals that come late

Three more faults had one shape: a decision was taken on a delay from before the last decision.

| Fault | Seen as | Now |
|---|---|---|
| The quickest hop of a round is from its start | A limit of 128, 256, 512 where 80 was right | Only the last 50 to 100 ms count |
| A credit was halved again and again on one old entry's wait | Of 10,100 simulated visitors at 93% of capacity, 710 and 2,346 busy replies | Only a wait that began after the last change counts: none |
| A queue was excused while it was still growing | 5.4 s of queue, after capacity fell tenfold | The comparison starts where the growth stops: 0.08 s |

The opposite fault showed on a saturated test machine: behind a guard that others kept busy, the limit
went from 1,024 to 19 and was never restored, because one better round ended each experiment. In the
simulation, with a guard delay that wanders between 40 and 280 ms, joins in 5 s of 4,500 offered:

| Rule | Joins |
|---|---|
| As it was (six seeds) | 157 to 4,489 |
| Count less of the delay once throughput is under half of its recent best (two seeds, dropped) | 655, 1,163, and steady delays were no longer excused |
| The experiment goes on until a round is clear, and compares in proportion to the load (six seeds, kept) | 1,395 to 4,537 |

## Who has to pay

A point used to shed the unpaid after 0.5 s whenever the host said full. A host also says so while it
clears the backlog of a sudden crowd, so a crowd that fitted solved puzzles to change its own order.
Now the unpaid are shed early only while more arrive than are accepted.

A crowd that does *not* fit still bids itself up until enough give up, at 7.5 s. We found no way out
that keeps the defence: to a point, an honest visitor outbidding another looks just like one outbidding
a flooder. On one test machine those puzzles also slow the relays, and goodput fell to about half of
capacity or less ([crowds](crowds.md#the-load-was-the-limit)). We had guessed that hedges made the host join twice. They hardly do: in one such run
it joined 8,606 times for about 8,590 visits served.

## What was lost when a relay died

With a point's relay killed, 129 to 327 of 25,000 introductions ended on a closed circuit. The load
tool now names each cause and sends the introduction again, as a client does. In a run of 12,507, 69
tries never reached a point, 21 lost their rendezvous circuit, and none was lost after a point had it.
68 of the 90 were aimed at the dead relay. No design can answer those, since they reach nobody.

One loss was needless, and was found by reading. If a point died just after passing a hello on, the
client gave up a rendezvous that the host was already joining. It now waits for the greeting.

The tool had a fault too. One broken path made it rest a good point, and with all three resting it
sent everything to the dead one: 4,623 repeats, and then a burst that took the honest p99 to 2.3 s.

## The point sets the price

The first plan had the host send an effort with its credit. But only the point sees who is turned
away and what they paid, and it can react a round trip sooner. The seed comes in the busy reply and
not in the descriptor, so work cannot be saved up for a pulse, a change of effort needs no
publishing, and the memory of spent work lasts 40 s. The price is one extra round trip to the point
for each visit during a flood.

## Busy needs proof of life

A queue in front of a frozen host fills just as one in front of a busy host does. So a point says
busy only within a second of hearing from the host, and otherwise holds its answer until the host
speaks or its 3 s are up. In the first second after a freeze in mid-flood, it still says busy: nothing
can know sooner.

## Earlier results

[Performance](../docs/performance.md) has today's. These are of 57bfe26, before a relay's links shared a congestion window, on the same
kind of machine (family 25). Every run met its goal and balanced. The window moved no figure by more than its spread, except perhaps
`fifth`, where one run in three then took 4.30 s. At 8a6881d, on the quicker family 26, that p95 was 2.17, 2.14 and 2.02 s.

| Case | Flood sent; share served | Honest visits that succeeded | Honest p95, s | Honest p99, s | Neighbour p99, s | Longest wait for a reply, s |
|---|---|---|---|---|---|---|
| `rollover` | 25,000; all | 4,500 of 4,500 | 1.21, 1.16, 1.13 | 1.45, 1.36, 1.37 | 1.23, 1.16, 1.04 | 1.4, 1.3, 1.3 |
| `fivefold` | 137,000 to 140,000; 18 to 20% | 3,000 of 3,000 | 1.93, 1.81, 2.41 | 2.27, 2.02, 2.90 | 1.24, 1.20, 2.18 | 2.4, 5.9, 3.8 |
| `pulses` | 40,000; 24 to 27% | 3,000 of 3,000 | 1.46, 1.52, 1.58 | 1.77, 1.91, 1.86 | 1.28, 1.19, 1.20 | 5.7, 5.8, 5.8 |
| `fifth` | 25,000 to 29,000; 15 to 18% | 3,000 of 3,000 | 2.75, 2.56, 2.38 | 3.49, 3.27, 3.11 | 1.60, 1.50, 1.40 | 3.8, 4.0, 3.6 |
| `slow-guard` | 28,000; 10 to 11% | 3,000 of 3,000 | 2.96, 2.42, 2.25 | 3.63, 2.84, 2.75 | 1.44, 1.60, 1.67 | 3.4, 3.2, 3.2 |

| Case | Solver threads | Paid introductions a second | Highest effort | Honest p50, s | Honest p95, s | Honest p99, s |
|---|---|---|---|---|---|---|
| `work` | 4 | 630, 625, 605 | 5 | 1.49, 1.47, 1.44 | 2.09, 2.00, 2.04 | 2.55, 2.15, 2.38 |
| `work` | 12 | 1,132, 1,071, 1,136 | 6, 5, 5 | 1.87, 1.75, 2.01 | 3.01, 2.21, 2.29 | 3.86, 3.37, 3.97 |
| `work-fifth` | 2 | 217, 232, 213 | 8 | 2.04, 2.24, 2.26 | 4.19, 4.05, 4.43 | 5.19, 4.82, 4.97 |
| `work-fifth` | 6 | 346, 289, 254 | 9 | 2.19, 2.33, 2.35 | 4.54, 4.44, 4.55 | 5.40, 4.92, 6.33 |

In `pulses` no try lasted over 1.3 s from its point's first reply, so the rest of the longest waits passed before that. At 8a6881d they
were 2.1 to 2.6 s. We have not found why they grew.

One run of `long` on that machine gave 918,965 served and 16,311 busy, and all 36,000 honest visits with a p99 of 2.48 s. Memory levelled off at 41 MiB.

These runs, with the network itself overloaded, are of d65d95f to 19366ae. Machine A is the quiet one of family 25. Machine B gave them
8 or 11 CPUs, beside other jobs.

| Case | Machine | Sent; silent | Honest visits served, of 1,000 | Honest p95, s | Longest wait for a reply, s |
|---|---|---|---|---|---|
| `slow-guard`, 7 runs | A | 28,000; none | All in six, and **797** in one | 2.3 to 2.7, and infinite | 3.0 to 4.4, and 8.1 |
| `slow-guard`, 6 runs | B | 28,000; none | All in five, and **705** in one | 2.5 to 5.3, and infinite | 3.3 to 6.1 |
| `slow-guard,relay_mb_s=3` | B | 28,000; none | 718 | infinite | 5.4 |
| `slow-guard,relay_mb_s=2.5` | B | 28,000; none | 480, 344 | infinite | **11.3**, 7.3 |
| `slow-guard,relay_mb_s=2` | B | 28,000; **28**, and 7 lost | 359 | infinite | **19.2** |
| `long,seconds=20,levels=false`, under `taskset` on 3 CPUs | B | 9,145, 8,465 of 26,000; none | 724, 948 | infinite | 7.8, 5.4 |

With the network and the tool on one or two CPUs, as many as a third were silent at 12 s in one run, and in others a few hundred tries
were told gone, because the host's messages took over 3 s to arrive.

## Known weaknesses

- A cut is judged by one round, so a machine that is starved in bursts still makes the limit wander.
- A lane belongs to a point, not to a service, so that a point that lies about work gains nothing
  over the others. A service with seven points thus gets more turns than a busy neighbour with three.
- The limit is shared by a host's services, so someone who floods one and times another can tell
  that they share a machine. Rounding the credits does not hide that.

## The constants of admission

This is the detail behind [protocol/introduction.md](../docs/protocol/introduction.md), as it stood shortly before 0.4.0.

### The queue at a point

Introductions are forwarded by effort, highest first, and then by arrival. The last in that order is
turned away when there is no room. There is a **flood** while the host says full, one was turned
away in the last 5 s, and over 1.1 times as many arrive as are accepted. So a backlog that is
shrinking makes nobody pay.

Whatever the credit, a point leaves at most 32 unanswered, plus what the host answers in its
quickest answer's time and 0.3 s more. A host cannot see a queue that stands on the way to it.
For a slow host the 32 is 2. It is 2 in all if the last answer took 3 s, or the host has been silent for that time and 0.3 s, or for 1 s.

| | Room | Longest wait |
|---|---|---|
| The host has not said full | 4,096 | 2.5 s |
| It has | What it accepts in 2 s, and at least as many as may be unanswered | 2.5 s |
| It has, in a flood, for one without work | What it accepts in 0.25 s | 0.5 s |

While 16,384 wait in the whole relay, the room is 16.

A point sets `crowded` while the host is not calm or has no credit left, unless it has been silent
for 1 s; and while it is slow. The visitor then waits 2 s longer before it hedges, and is given no early key.

The suggested effort starts at 5. It rises by one, at most four times a second, when an introduction
that paid it is turned away; that client is asked for one more, after 250 ms. It falls by one for
each second in which none that paid one less was turned away.

### Admission at a host

Each registration has a lane, ordered by effort, and lanes take turns. An introduction that has
waited there for 1.5 s is busy. A lane starts nothing while its link takes no more and 8 quiet channels wait for it.

While over 16 of a host's points wait for answers, each further one lets a busy answer wait 40 ms for company. The point is left
without a word for 1.5 s at most, or for 4 s if it has had a late answer in the last 5 s. Past 26 points, no empty `Answers` are sent.

A host that has nothing to answer may be waiting for introductions that are held up on their way. So it sends an
empty `Answers` after each 0.4 s of its own silence, one for every 8 introductions that the point has
forwarded or says that it holds, and 12 in a row at most. A delay on the way that lasts is forgotten at
50 ms a second, so that clocks which drift do no harm.

The host starts at most 8 joins in each turn of its loop, and limits how many are under way, to
between 8 and 8,192. It learns the limit from the [echoes](../docs/protocol/trunks.md#trunks) that go with its stems, in rounds of 0.1 to 0.5 s. Of each
round, the last 50 to 100 ms count.

| In a round | Effect |
|---|---|
| The quickest first hop takes over 1.25 times the usual plus 60 ms, or the quickest second hop adds over 1.25 times the usual plus 200 ms | If that happens in two rounds running, or by twice the margin, the limit is cut to what the throughput needs, and to no less than a third. The host is full for 3 s. With no crowd, the added delay must also pass 750 ms. There is a crowd while the host is full, or its arrivals of the last second pass twice the rate that it had room for in the last 30 s, plus 10 |
| Cuts have gone on for 2 s and at least halved the load since the delay stopped growing, and the delay is over 1.5 times what it would be in proportion. The limit is 8, or at most half of the most joins that have ever run with no delay | The delay is excused, and the limit restored. The excuse fades with a time constant of 60 s |
| Some had to wait for the limit | It rises by a factor of 1.05 to 2 |
| The loop never got to the end of those that waited | The host is full for 3 s |

A point's credit starts at 5. It rises when introductions wait at the point and the lane's delay is
under 50 ms. It falls when the host answers busy, or is at its capacity with a delay over 400 ms that
began after the last change.

## The benchmark's runs in full

This is the detail behind [flood.md](results-0.4.1/flood.md), as it stood shortly before 0.4.0.

The flood goals are met, except that **`fifth` missed its p95 in one run of three**. **Both [crowd](results-0.4.1/flood.md#crowds) goals are missed:** one core completed 100,000 visits a
minute in one run of six, and four cores 240,000 in two of three, on machines of their own. With everything on one machine,
the latest commit did so in none of three and one of three. The highest rates that passed three runs of three are 66,000 and 180,000.

These figures were taken behind a delay proxy with BBR, and with the backend in a process of its own. Unless stated, runs are of the program at commit d383c3b, on machine A: a KVM guest with 32 AMD EPYC virtual CPUs
(family 25), which ran nothing else but shared its hardware with other tenants. Machine B is a like guest of family 26 that was
shared with other jobs. Values separated by commas are separate runs.

### Floods

| Case | Flood sent; share served | Honest visits that succeeded | Honest p95, s | Honest p99, s | Neighbour p99, s | Longest wait for a reply, s |
|---|---|---|---|---|---|---|
| `rollover` | 25,000; all | 4,500 of 4,500 | 1.17, 1.20, 1.20 | 1.39, 1.43, 1.46 | 1.11, 1.05, 1.06 | 1.3, 1.5, 1.4 |
| `fivefold` | 132,000 to 138,000; 18 to 20% | 3,000 of 3,000 | 1.80, 2.01, 1.75 | 2.17, 2.33, 2.14 | 1.22, 1.33, 1.29 | 2.3, 5.2, 2.3 |
| `pulses` | 40,000; 25 to 26% | 3,000 of 3,000 | 1.55, 1.60, 1.50 | 2.00, 2.01, 1.79 | 1.12, 1.32, 1.39 | 2.5, 2.5, 6.5 |
| `fifth` | 25,000 to 28,000; 16 to 17% | 3,000 of 3,000 | 2.11, 2.62, **4.30** | 2.35, 3.26, 4.85 | 1.31, 1.60, 1.39 | 2.1, 3.0, 4.4 |
| `slow-guard` | 28,000; 7 to 10% | 3,000 of 3,000 | 2.65, 2.27, 2.70 | 3.29, 2.78, 3.35 | 1.59, 1.15, 1.84 | 3.2, 3.2, 3.3 |

`fivefold` reached 7,740 to 8,140 a second, against a host that joined 1,490 to 1,570. In `rollover`,
143, 249 and 167 tries failed when the relay died, and were served when sent again. Of the 249, 103 were told gone.
At 8398fcd, which changes what a client does when a point dies, `rollover` again served all 4,500, with a p99 of 1.35, 1.49 and 1.55 s.
The slow run of `fifth` has not been traced. [Earlier commits](admission.md#earlier-results) gave 2.0 to 2.8 s in six runs.
On a quiet machine, in alternate runs, 8398fcd gave 2.35, 2.31 and 2.15 s, and 57bfe26 gave 2.01, 2.23 and 2.06.

### Floods that do the work

All 750 honest visits succeeded in every run.

| Case | Solver threads | Paid introductions a second | Highest effort | Honest p50, s | Honest p95, s | Honest p99, s |
|---|---|---|---|---|---|---|
| `work` | 4 | 618, 598, 688 | 5 | 1.48, 1.57, 1.42 | 2.13, 2.40, 2.01 | 2.46, 2.65, 2.55 |
| `work` | 12 | 1,150, 1,120, 1,161 | 5, 6, 5 | 2.24, 1.79, 2.08 | 2.72, 3.83, 2.35 | 4.50, 4.13, 2.48 |
| `work-fifth` | 2 | 243, 247, 201 | 7, 7, 8 | 2.37, 2.23, 2.24 | 4.75, 4.28, 4.12 | 5.26, 5.10, 5.27 |
| `work-fifth` | 6 | 254, 297, 263 | 10, 9, 9 | 2.35, 2.19, 2.26 | 4.50, 4.37, 4.37 | 5.98, 4.94, 4.92 |

Against a whole core the flooder never paid for more than the host could join, so the effort stayed at or near
its least. Against a fifth it did, and waits doubled. A flooder that drives the effort past what a visitor
can solve in 7.5 s gets honest visitors told busy.

### In every flood run above

| | |
|---|---|
| Accounting | Sent equalled served plus busy, and none waited over 6.5 s |
| Streams | All 40 arrived whole, and the 20 that were cut resumed |
| Publishing | Acknowledged in 0.4 to 1.5 s |
| Host's memory | At most 32 MiB |
| Host's guards | Unchanged, and no new link |
| 10 s after the flood | p95 was back to what it was before: 0.99 s, or 1.1 s on a fifth of a core |

### Twelve minutes of flood

One run of `long` passed, on 12 CPUs of machine B. Its host kept up with the whole flood.

| Sent | Served; busy; silent | Honest visits that succeeded | Host's peak memory in each 69 s, MiB |
|---|---|---|---|
| 935,274 | 935,274; 0; 0 | 36,000 of 36,000, with p99 1.58 s | 32, 35, 37, 37, 38, 38, 41, 40, 39, 39, 38 |

### Crowds

Each run lasts a minute, and passes if 99% of its visits are served inside 10 s. Every visit takes a fresh
rendezvous and checks every byte of 1 KiB.

**With a machine for the host.** The host and its backend had a KVM guest with 8 virtual CPUs (AMD EPYC, family
26), and each relay had another, with a round trip of 50 ms. Each run started a new host and new clients. The guests
shared cores with other tenants, and **the host's was chosen as the quickest** of eight in network C, and of four in D.

| Network | Commit | Relays | Clients; their machines |
|---|---|---|---|
| C | aeeaebc | 52 | 112; 7 |
| D | 9ef0933 | 32 | 96; 3 |

| Host | Offered a minute | Network | Served | p99, s | Host's cores in use | Host's CPU for a visit, µs | Passed |
|---|---|---|---|---|---|---|---|
| One core | 84,000 | D | 76.8%, 76.8%, 86.3% | infinite | 0.95, 0.96, 0.97 | 907, 912, 817 | 0 of 3 |
| One core | 100,000 | C | 100%, 96.8%, 94.6% | 2.04, infinite, infinite | 0.94, 0.95, 0.96 | 570, 616, 657 | 1 of 3 |
| One core | 100,000 | D | 93.6%, 72.2%, 62.5% | infinite | 0.96, 0.94, 0.94 | 652, 831, 963 | 0 of 3 |
| One core | 100,000, cold | C | 81.7% | infinite | 0.96 | 725 | 0 of 1 |
| Four cores | 240,000 | C | 100%, 100%, 98.5% | 1.85, 2.38, infinite | 2.65, 2.81, 3.01 | 689, 685, 750 | 2 of 3 |
| Four cores | 300,000 | C | 81.7% | infinite | 3.40 | 864 | 0 of 1 |

- One core is limited by X25519, which takes 55% of its time, and so by how much of a real core it gets. Every
  visit that it did not serve was told busy. On a guest that was not chosen, it served 60 and 64% of the goal's rate
  for 20 s.
- Four cores were not saturated. In the failed run at 240,000, 1,749 visitors were told busy, 1,644 had no answer
  in 10 s and 201 got another error. Two of the seven machines of visitors lost none, so we suspect a relay,
  but have not traced it. At 300,000, 10,424 ended neither served nor busy.

To repeat it, run `flood:spread` on [60 machines](../rig/README.md#on-many-machines). The fifth to fourteenth have the relays from which
the host takes its guards and vanguards, and those get a fifth of another relay's other work. The next has the host,
which `taskset` may hold to one core.

**With everything on one machine.** To repeat a passing row, run `flood:one-core --set traffic.crowd.rate=1050`, or
`flood:four-cores` with 2950.

| Host | Offered a minute | Commit | Served | p99, s | Host's cores in use | Passed |
|---|---|---|---|---|---|---|
| One core | 66,000 | 57bfe26 | 100%, 100%, 100% | 2.16, 1.18, 1.21 | 0.96, 0.89, 0.93 | **3 of 3** |
| One core | 100,000 | 8398fcd | 40%, 46%, 50% | infinite | 0.82, 0.89, 0.97 | 0 of 3 |
| Four cores | 180,000 | 57bfe26 | 100%, 100%, 100% | 1.70, 1.58, 1.53 | 2.94, 2.70, 2.91 | **3 of 3** |
| Four cores | 240,000 | 8398fcd | 27%, 31%, all but one | infinite, infinite, 3.00 | 1.31, 1.69, 3.19 | 1 of 3 |

Other tenants disturbed the runs of 8398fcd: the virtual CPUs waited for real ones for 1,066, 737 and 275 s in all, in under 300 s each.
On a quiet machine, in alternate runs of 30 s, one core served 77, 84 and 95% at that commit, and 75, 82 and 78% at 57bfe26.
It told everyone else busy. In the two failed runs of four cores, 1,274 and 1,110 visits had no answer in 10 s or got another error.

At 240,000 the machine can run out of CPU. Visitors' retries slow the guard, so the host cuts its limit and serves
fewer than at 180,000. [The journal](crowds.md) has the profile and what was tried.
