# Measuring release 0.4.0

**Chosen:** a benchmark of CPU gets the whole machine, or only light neighbours. [The results](results-0.4.1/performance.md) are of these commits:

| Figures | Commit |
|---|---|
| A host and a relay | 19117659; six hosts at c73a6013 |
| What the yardstick leaves out | c73a6013 |
| Against Tor | f39975da |

## Neighbours

To save time we had run a relay's, a stream's and a host's benchmarks side by side, each on cores of its own. They still share caches and memory, and the quicker release gave its neighbours more load.
We take that to be why [one stream](cpu.md#release-040) looked 8% slower than 0.3.0's, and why most of [a busy relay's](busy-relay.md#what-each-change-gained) gain was hidden.

Other tenants remain. In two of 0.3.0's three runs of the host's benchmark the virtual CPUs waited 55 and 27 s for real ones, against 2 to 5 s in the other four runs. Those are the two in which it fell behind at 260,000 a minute.

Six hosts had passed 400,000 visits a minute in three runs of 8 s. In runs of 10 s they served 97.8, 100 and 100% there, and 92.7 and 100% at 440,000. So the figure went down to 360,000.

## The simulation ran a mode that users do not

Release 0.3.0 took the hello [out of the lookup](ride.md) by default, and the simulation's default stayed as it was. The newer scenarios asked for separate hellos one by one.
Eleven files did not, among them `calm`, `small`, `lossy` and `large`, nor did most scenarios inside tests. Their first visits were 0.2 s quicker than a user's.
The default is now the product's. All 57 simulated unit tests and 37 end-to-end ones gave the same verdicts as before, with their limits and seeds unchanged. One test still asks for the ride.

The simulation departs from the defaults in two more ways, to shorten its runs: authorities measure no relays unless there is `measuring_s`, and a roster settles in 30 s at most unless there is `settling_s`.

## A flood's replies seemed unjudged

Two runs on real machines reported `replies: checked 0`, beside a flood. We took it that the flood had not been judged. It had.
But one rule held both "each introduction ends once, in time" and "with no fault about, whoever is not served is told busy", and counted as cases only the busy replies of floods that met no fault.
That count keeps a run from passing with a flood that overloads nobody. Here the host served all, and the flood spanned a cut.

They are now two rules, `answered_once` and `busy_not_silent`, each with its own count. Judged again, the later run has 36,956 introductions, all served, and 580 repeated tries.
It still does not test `busy_not_silent`, which takes a host that is overloaded during a calm, as in the scenario `promises`.
