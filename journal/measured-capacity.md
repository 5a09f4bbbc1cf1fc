# Measuring relays

**The problem.** A weight was the relay's own word, capped at 100 Mbit/s, and most relays declare nothing. So a relay of 2 Mbit/s was drawn as often as one of 500.
In `unequal-undeclared` (seed 1) 1.8% of a popular service's visits failed, and its p99 was 10.8 s at 150 visits a second in all. [The protocol page](../docs/protocol/capacity.md) has what was built.

## What to send

Only the last row was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A test message that a relay answers | The relay knows the test |
| Raw cells between two circuits of the authority's | No acknowledgements flow back, which any hop can see |
| One download, which credits all six of its relays | It measures the slowest. With half of the relays slow, one path in 64 is fast, and nothing says which relay to swap |
| Several real sessions that have only the measured relay in common | Needs no other relay to be as fast, and adds up links that each lose packets |

A session left to itself queues up to 2 s on its path, which is enough to make a guard seem silent. The authority is at both ends and knows the one-way delay exactly, so its source keeps the queue at 100 ms.

## What it finds

`unequal-undeclared` with `measuring_s = 6000`, seed 1: 200 relays and four authorities, simulated. The first round was over after 27 minutes and the last repeat after 61.

| Line, Mbit/s | In kB/s | Weights given |
|---|---|---|
| 2 | 250 | 160 |
| 10 | 1,250 | 1,000 |
| 30 | 3,750 | 2,500 or 4,000 |
| 100 | 12,500 | 10,000 |
| 500 | 62,500 | 40,000 or 63,000 |

Every visit was then served, and the popular service's p99 was 1.19 s. That was before the slowest relays were left out of draws, so it is the gain of measuring alone.

`unequal`, whose relays declare their rates and are not measured, served every visit on seeds 21 to 24 and 26 to 29, with a p99 of 1.07 to 1.21 s for the popular service. Seed 1 passed before these changes too.

A result is 70 to 85% of the line. The rest is headers, credit and half-empty cells. The first result of a fast relay is often a third of its last, since its paths were drawn blind. That is why a rising result is repeated within minutes.

On real processes, `testnet up --relays 12` had all twelve measured 5 minutes after its start, for 100 CPU seconds in all. A relay that was then added had its weight and a class 60 s later.
They got 25 to 63 MB/s on loopback, beside a load average of 70. We take that for the limit of the authority's one loop, which does the ciphers of both ends. So **a relay of 10 Gbit/s is not told apart from one of 1.**
Spreading downloads over threads, or having authorities measure together and add up, would lift that. Neither was tried.

**Traffic, calculated.** The last round above downloaded 9.1 GB. For 3,000 such relays every two days, over seven links with a fifth for headers, that is 6.6 MB/s.
`unequal` sends 229 kB for a visit, so 10,000 a second are 2.3 GB/s, and measuring is 0.3% of it. The authorities' budget bounds it at 1.1%.

## The budget that bounded nothing

That 1.1% was an average over days. The token bucket held a day's worth, 259 GB, and began full, so a new network was measured with no pause. [The tenth](scale.md#is-a-live-service-still-called-offline) showed it.
In its log the four authorities together send 1.3 MB/s until their third minute ends, and 37 to 90 MB/s in each 10 s of the next two minutes. Over the run they averaged 41 MB/s. Six relays pass each byte on, so that was 46% of what the workers sent.

A round costs about 45 MB for each relay. At 2% of the target's traffic that takes seven hours, whatever the schedule. So the choice is only who waits. Only the last row was built.

| Option | Verdict |
|---|---|
| Start the bucket empty | It fills whenever nothing is due, so the burst only comes later |
| A small bucket for all | A new network of 200 relays keeps wrong weights for half a day, though nobody is there to disturb |
| Stop each test at twice the present weight | Saves little: the mean test is 11 MB already |
| Spend 2% of the load that relays report | The tests are part of that load, and liars would raise it |
| No pause while the network is idle, and no savings while it is in use | Needs one bit from relays |

The bit must not be set by the tests themselves. They pause in each turn, and users do not, so a relay says whether it was ever idle between two beats of the last minute.

Simulated, on one seed: 60 relays of 30 Mbit/s, 60 visits a second, and the first four minutes of measuring.

| Measuring | All bytes, GB | Of which measuring | p95; p99, s | Relays measured |
|---|---|---|---|---|
| Off | 2.68 | | 0.85; 1.07 | 0 |
| Before | 5.77 | 54% | 1.06; 1.27 | 10 |
| Paced | 3.30 | 19% | 1.05; 1.07 | 2 |

That 19% is the pace's floor, 2.6 MB/s on all links, in a network with a 200th of the target's traffic. By calculation the tenth would now give about 2%, and the target 1.1%. Neither was run again.

On real processes, 36 relays and four authorities on loopback served 32 visits a second, and none of 10,541 failed. One founder was measured, and then nothing until a relay was added. That had 63 MB/s 60 s later.

Two things changed after the first trials. The newcomers' savings shrank with the network, so that a second newcomer would have waited minutes. And twelve real relays in use would have taken hours, where no pause takes five minutes, so a network under 32 is not paced.

## Wrong guesses

- **Preferring the heaviest relays for the rest of a path.** Among twelve, one of 1 Mbit/s that declared 100 was on every path, and all measured 90 kB/s in place of 260. Now an unmeasured relay is preferred once in each measurement.
- **That an honest relay reaches four fifths of its `--bandwidth`.** At 375 kB/s it reaches 70%. So 63% counts as proof. Rounding that up to a step let a relay of 4,000 kB/s declare 6,301 and get 10,000, so the step must be proved too.
- **That a network could be measured before it opens.** A path needs classes. And four authorities, six hops and 4 s each make 96 s of the whole network's capacity. So founders are taken at their word, and the scenario has `measuring_s`.

## Agreement

| Option | Verdict |
|---|---|
| A wish for each weight, granted by a quorum | Authorities that differ by a step would wish for ever, and crowd out marks |
| The plain median of the reports in a value | A lying proposer picks the reports, and could flip a weight at every entry. Each flip goes to every client |
| Move only as far as a quorum goes | Chosen. Between the two middle results nothing changes |

## The slowest relays

On the rig's `lines`, 28% of 1 MiB pages crossed a relay of 2 or 4 Mbit/s, and those made the p95. Lifting the cap was worked out to leave 13%. So relays under a tenth of the median are drawn only as a last resort.
The bound of a twentieth of the weight is there so that an attacker gains little by raising the median. Its gain by itself was not measured.

## Left open

- A relay can see that many large downloads begin at once. Spreading them out would need a longer test, and so more traffic.
- A busy relay is measured by what it has to spare. The best of several days softens that, and it was not measured under load.
