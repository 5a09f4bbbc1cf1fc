# Measuring release 0.5.0

[The page](../docs/performance.md) has the commands. There were four sittings, each on a fresh guest with 32 cores of an AMD EPYC, and 0.4.1 is 2cc9557f. No run was dropped or repeated.
*Waited* is how long the guest's CPUs waited for its host's during a run, in seconds, all together.

**Chosen:** the page gives the final commit's three runs, though two were starved, and not the better ones of an earlier commit. There was no time to repeat them. Tor ran once, beforehand, since it doubles the table's time and does not depend on our commit.

## 1. Is a host 16% slower? 35b04fb5

[Four runs](cold-wake-ups.md#beside-041-on-another-machine) had said so. **It is not:** the median is 2.5% worse, inside 0.4.1's range. The releases took five turns each of `bench.crowd 130000 130000 160000` and `relay_bench cells`. No run waited over 8 s.

| | 0.4.1 | 35b04fb5 |
|---|---|---|
| The host's µs at 130,000, all served | 470, 504; 451, 457; 472, 457; 452, 467; 450, 456 | 468, 500; 471, 466; 466, 456; 488, 459; 499, 469 |
| Median µs in relays; in the crowd's clients, whose tool has changed | 3,037; 1,150 | 3,150; 1,219 |
| Thousands joined a minute, of 160,000 | 117, 138, 127, 134, 121 | 123, 128, 118, 113, 118 |
| Served of those, % | 99.9, 100, 100, 100, 99.9 | 99.98, 100, 99.5, 98.4, 99.6 |
| A relay's Gbit/s | 4.78, 5.01, 4.63, 5.04, 4.28 | 5.04, 4.45, 5.51, 5.27, 4.89 |

Past its capacity the new host joined 7% fewer at the median, with runs that overlap. Fewer packets buy no CPU on loopback.

## 2. Beside Tor, 35b04fb5

Tor's figures on the page are from here, and so are 0.4.1's for `lines` and `browse`. The table waited 2 to 3 s in each run, so this is the cleanest comparison with 0.4.1.

| | 0.4.1 | 35b04fb5 |
|---|---|---|
| Cold first byte, p50; p99 | 0.94; 0.95 | 0.94; 0.95 |
| On uneven links, p99 | 1.70, 1.75, 1.68 | 1.69, 1.73, 1.47 |
| An idle session, request sent ahead | 0.71 | 0.35 |
| 1 MiB, p50 | 1.26, 1.25, 1.30 | 1.30, 1.25, 1.25 |
| One stream, MB/s | 27.8, 28.6, 28.1 | 28.9, 27.8, 27.7 |
| With no delay | 348, 288, 293 | 320, 287, 351 |
| Relays' s for a GB | 10.2, 11.1, 10.6 | 10.9, 11.8, 9.5 |
| A cold visit's ms | 12.0, 11.9, 11.5 | 12.0, 11.2, 12.9 |
| `crash`, p99; no visit or download failed | 1.09, 1.09, 1.45 | 0.96, 0.95, 1.04 |
| `freeze`, the same | 2.91, 3.88, 2.40 | 2.66, 2.66, 2.26 |

Eight runs of `lines` shared 20 cores, while each `browse`, and then the library, had four. The three rounds waited 3, 39 and 169 s, and the switch was 0.32 to 0.42 ms late. Every visit was served.

| 35b04fb5 | BBR | Cubic | No BBR |
|---|---|---|---|
| First byte, p99 | 3.0, 3.7, 3.0 | 3.2, 3.3, 3.6 | 3.3, 4.3, 3.6 |
| 1 MiB, p50 | 3.0, 2.7, 2.4 | 2.7, 2.8, 3.4 | 8.2, 14.9, 7.1 |
| 1 MiB, p95 | 6.4, 5.2, 4.7 | 5.6, 4.3, 5.3 | 12, 59, 51 |

Firefox took 2.38, 2.27 and 3.10 s, and Chromium 4.00, 3.45 and 3.42. Tor's relays had no bandwidth limit there. 0.4.1's library gave 7.1 to 7.2 MiB/s through SOCKS at 50 ms, and the same first bytes as 0.5.0.

## 3. Several cores, 639d169b

0.4.0's highest rates **passed for neither release.** Nearly all failures were `overloaded`. The busiest relay used 0.8 to 0.9 of a core in the new build's runs, so one machine's network is the likely limit. We did not run 0.4.0, and cannot say whether 0.4.1 lost something.

| Served, % | 0.4.1 (waited 60, 10, 1) | 639d169b (29, 2, 1) |
|---|---|---|
| 440,000 a minute, four loops | 19, 23, 52 | 83, 77, 73 |
| 360,000, six hosts | 65, 69, 89 | 72, 86, 95 |

## 4. The release, 807072a3

The page has these runs. The table, with both releases side by side, waited **2, 140 and 1,604 s.** The host, the relay and the library on loopback, in turn, waited **5, 1,090 and 455 s.**
The last of those also covers nine runs of `lines` at once on 20 cores, with three of `browse` and of the library at 50 ms on four cores each. Their switches were 0.36 to 0.41 ms late, so they seem not to have been starved.

**`lines --seed 12` with no BBR served 789 of 813.** It was not void and broke no rule. We kept only the summary, so the errors are unknown, and we did not try to reproduce it.
That seed was also the slowest at the median for 35b04fb5 and 0.4.1, which served all. Over 5% of its 1 MiB pages failed. A host's [one link to its guard](pages-on-real-lines.md#with-cubic-and-nothing-else) may have filled, but that is a guess.

Not measured again: [uploads, starts, dead addresses and sleep](results-0.4.1/performance.md), [memory](results-0.4.1/scale.md#budgets), [overload](results-0.4.1/overload.md) and [several hosts](earlier-figures.md#several-hosts). The simulated costs are of 35b04fb5.

## Release 0.4.0

**Chosen:** a benchmark of CPU gets the whole machine, or only light neighbours. [The results](results-0.4.1/performance.md) are of these commits:

| Figures | Commit |
|---|---|
| A host and a relay | 19117659; six hosts at c73a6013 |
| What the yardstick leaves out | c73a6013 |
| Against Tor | f39975da |

### Neighbours

To save time we had run a relay's, a stream's and a host's benchmarks side by side, each on cores of its own. They still share caches and memory, and the quicker release gave its neighbours more load.
We take that to be why [one stream](cpu.md#release-040) looked 8% slower than 0.3.0's, and why most of [a busy relay's](busy-relay.md#what-each-change-gained) gain was hidden.

Other tenants remain. In two of 0.3.0's three runs of the host's benchmark the virtual CPUs waited 55 and 27 s for real ones, against 2 to 5 s in the other four runs. Those are the two in which it fell behind at 260,000 a minute.

Six hosts had passed 400,000 visits a minute in three runs of 8 s. In runs of 10 s they served 97.8, 100 and 100% there, and 92.7 and 100% at 440,000. So the figure went down to 360,000.

### The simulation ran a mode that users do not

Release 0.3.0 took the hello [out of the lookup](ride.md) by default, and the simulation's default stayed as it was. The newer scenarios asked for separate hellos one by one.
Eleven files did not, among them `calm`, `small`, `lossy` and `large`, nor did most scenarios inside tests. Their first visits were 0.2 s quicker than a user's.
The default is now the product's. All 57 simulated unit tests and 37 end-to-end ones gave the same verdicts as before, with their limits and seeds unchanged. One test still asks for the ride.

The simulation departs from the defaults in two more ways, to shorten its runs: authorities measure no relays unless there is `measuring_s`, and a roster settles in 30 s at most unless there is `settling_s`.

### A flood's replies seemed unjudged

Two runs on real machines reported `replies: checked 0`, beside a flood. We took it that the flood had not been judged. It had.
But one rule held both "each introduction ends once, in time" and "with no fault about, whoever is not served is told busy", and counted as cases only the busy replies of floods that met no fault.
That count keeps a run from passing with a flood that overloads nobody. Here the host served all, and the flood spanned a cut.

They are now two rules, `answered_once` and `busy_not_silent`, each with its own count. Judged again, the later run has 36,956 introductions, all served, and 580 repeated tries.
It still does not test `busy_not_silent`, which takes a host that is overloaded during a calm, as in the scenario `promises`.
