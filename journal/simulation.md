# One simulation of the whole network

The collapse at full size lived in links, circuits and pools. The seeded simulations in `tests/unit` stop short of
those, so each cure had been judged by a few real runs of seven minutes, whose results at one setting ranged from 2 to 16%.
No rule could be shown to be needless, and so none was ever removed. [The manual](../tools/simulate/README.md) has today's figures.

## Where to cut

| Seam | For | Against | |
|---|---|---|---|
| Intercept system calls under the real epoll loop | No change to the product | Threads, LMDB and descriptors would all need imitating, for every node | No |
| Replace `runtime` at link time | No virtual calls | The simulation would have to match private members of each class | No |
| `Loop` as an interface | Every role took a `Loop&` already, so only the 50 places that make one changed | A virtual call for each read and write | **Chosen** |

Three things are called from deep inside code that has no `Loop`: `random_bytes`, the small-file calls and the log.
Passing a `Loop` down to `Secret::generate` would have touched nearly every file, and would have left a way for a daemon's
keys to come from a seed. They are replaced at link time, like the curves, and find their node through one `thread_local`
of the simulation's. So the runtime is not quite one object, which is the price.

The interface and the labels below cost nothing that can be measured. These are four alternating runs on an idle machine
of 32 cores, with `bench/costs` as it then was, at 6198336 and with only those two changes on top.

| | Before | After |
|---|---|---|
| CPU for a cold visit, ms | 13.8, 14.9, 14.2, 14.9 | 14.5, 13.6, 14.1, 13.8 |
| For a visit at 1,000 a second, ms | 13.9, 15.8, 14.0, 15.5 | 14.3, 13.7, 14.0, 14.1 |
| Relays' CPU for one download, s/GB | 10.2, 10.6, 10.2, 10.3 | 10.2, 9.5, 10.4, 10.4 |
| Its speed, MB/s | 353, 333, 318, 329 | 353, 397, 348, 362 |

## Many threads, and one answer

A profile of 0.1.0 had put the large scenario at 35 to 45 minutes on one core. That was hopeful: it left out the network's
own model, and the cache misses of a working set of tens of gigabytes. The profile here is flat. At 1,000 relays the
largest entry was `memcmp`, at 9%, from searches by id; SHA-256 had 4%, and the whole model of TCP and cores about a sixth.
No local gain could give the factor that was needed.

Machines are 25 ms apart, and nothing that one does within 25 ms can reach another. So they run that far independently,
on whichever thread is free, and then meet. Three things make the result independent of the threads:

- Each node has its own stream of random numbers, and each machine its own counters. Clients share a roster only within a process.
- Packets that arrive at one instant are ordered by their sender's number and count.
- Faults, and anything else that touches two machines, run between steps.

The weakness is a busy computer, where one thread that has lost its core holds up all the others. With a load of 200 on 32 cores,
six threads at the lowest priority used one or two cores between them.

Forking a warm network for each fault was planned, and left out: warming up is about a quarter of a large run.

| Allocator | CPU at 1,000 relays and 3,000 clients, one thread | With 15,000 clients, two threads |
|---|---|---|
| glibc | 53 s | |
| **glibc, huge pages** | 45 s | 220 s, 3.7 GiB |
| mimalloc | 43 s | |
| mimalloc, huge pages | 41 s | 179 s, 4.1 GiB |

Each is one run, side by side on a loaded machine. mimalloc was chosen first, on the guess that time would be the limit.

## Memory was the limit

The first run of `large` took 3 minutes on 32 threads and 5.7 on 12, with the same report, and **43.5 GiB**. Relays had 9.6 of those
before any client came. Starting the clients and services took 21 more, and the traffic 13, as relays came to have links to most others.
Four times the clients, services and visits, for 30 s of traffic, took 91 GiB. So 150,000 clients with their services and
all that relays hold for them are 17 GiB.

A sample of the heap showed a long tail of the product's own channels, circuits and links, and these. Their gains are
calculated from that sample and from the table above, and were measured only together, along with other changes to the product: 32.3 GiB.
With a hundred bytes less for each idle socket it took 31.8 GiB. That run had 8 threads and not 32, which may be part of the gain.

| Change | Gain | Price |
|---|---|---|
| A machine's relays share one verified roster | 4 GiB | One may see an entry before it is sent it. `calm` gave the same waits and packets with it and without. It is a key in the scenario, and off by default |
| A stored file shares its end with an earlier one | 1.4 GiB | None |
| An empty queue in TCP is one pointer | 0.7 GiB | An allocation when it fills |
| glibc's allocator again | A tenth | A fifth more CPU |

Relays' replay memories are reserved at the start, and hold 1.9 GiB of zeros. That is the product's choice, and was left.

## Order that depended on addresses

`Links`, `Owned` and a colour's followers were tables keyed by pointer, and were iterated or destroyed in order. An allocator at a fixed
address would have hidden that, but not with machines moving between threads, and not under a sanitizer. They are now keyed by
a serial number or kept in lists. Tables with other keys needed no change, since the simulation's hash has no key.

## Time is charged

Measuring each turn with a real clock would follow the product's true cost, and no seed would repeat. So wake-ups, system calls, bytes,
packets and curve operations have fixed prices. They were set once from the study's figures and by estimate, and not tuned afterwards.
The known gap is work with no price: a quadratic loop in the product costs the simulation's user time, but its nodes nothing.

## Causes

| Way to attribute a message | Why not |
|---|---|
| Let every timer and task inherit the cause that was current when it was made | A heartbeat that a visit once restarted is that visit's for ever. And one flush writes the cells of many causes |
| Decode packets in the simulation | It would need every key, and a second reader of each format, just as those formats change |
| Wrap functions at link time, as `rogue` does | It breaks silently when a signature changes, and cannot reach a queued cell |

Instead an origin names the cause of its channel, a byte beside each queued cell carries it, and the simulated TCP takes it across
beside the data. A relay's cell inherits from the cell being handled, or failing that from the last on its channel, which covers replies
that waited for a disk or a handshake. No cell of `small` is left unknown. The daemons test one null pointer for each cell.

The first counts, at 1,000 relays, 15,000 clients and 100 visits a second, before hybrid keys and forks. They are per visit.

| Cause | Cells | Packets |
|---|---|---|
| Stems, of clients and hosts | 54 | 84 |
| Lookups | 24 | 43 |
| Introductions, and keeping points | 26 | 46 |
| Rendezvous | 18 | 31 |
| Streams, of 6 kB on average | 67 | 97 |
| Closing, credit and pings | 28 | 45 |
| **Relays' check-ins** | 40 | 60 |
| **Following the roster** | 27 | 41 |
| New links between relays, and authorities' probes | | 30 |
| All | 284 | 478 |

So the check-ins and the roster, which no visit needs, were a fifth of all packets there. And 44% of all packets carried no data.

## TCP

The number of packets turns on when Linux acknowledges. A link between relays is mostly idle, and after a pause Linux acknowledges each
segment at once. It holds an acknowledgement back only on a connection that has lately answered within 40 ms. The model has those two
rules, and was within 11% of real processes at the first try, with nothing fitted.

Segments are numbered and never cut again, which makes selective acknowledgements a range of integers. Packets never pass each
other, so RACK needs no allowance for reordering. Undoing a hasty time-out is modelled, since behind a queue of 5 s most are hasty.

A test against arithmetic found one mistake. The receiver's window grew only as its reader read, which is a round trip late, so 150
segments took five round trips of slow start where Linux takes four.

BBR is not modelled, and a scenario that asks for it is refused. The real collapse was recorded with BBR, and appears with cubic all the same.

At e32b7d2 an idle machine put the calm p50 5% low, the p99 7% low and the packets 10% high. With 0.5% loss on slow lines, the packets, the
repeats and a megabyte's time agreed within 2%, but a small page's first byte was a quarter of a second too quick. The gap was first put down to a loaded machine, and then to loss, both wrongly: see [the first frame](#the-first-frame).

## The collapse

The simulation was also built on c8a729a, whose links, circuits and overload rules are nearly those of 0.1.0, to compare with the real runs
of that time. Nothing was adjusted. Calm traffic came to about 850 packets a second for each machine, where the real runs had about 900.

| Packets a second | | Success in the worst 10 s | In the last 10 s | Owed fetches that failed |
|---|---|---|---|---|
| No limit | Real | 100% | 100% | 0 |
| | Seeds 1, 2 | 100, 99.8% | 100% | 0 |
| 1,900 | Real | 91, 85, 99% | 98, 100, 99% | 0 |
| | Seeds 1, 2, 3 | 80, 87, 28% | 100, 99.7, 97% | 5, 0, 14 |
| 1,600 | Real | 2, 16% | 54, 86% | 163, 58 |
| | Seeds 1, 2 | 0, 0.3% | 16, 45% | 158, 139 |

It is harsher than they were. Seed 2 at 1,600 began to fail before its cut, as one real repeat had.

## Making the checks fail

Each check is shown to fail by a fault that it is not told of. Two first tries did not fail.

- Stores that said they had written and had not gave no old revision, since a seat [reads a write back](bugs/replica/known-d14.md) before it acknowledges. Turning the stores back after the
  acknowledgement does.
- With every store emptied, 614 fetches of 614 succeeded. There were eight clients, and each kept the last descriptor that it had fetched as a floor.
  The test now has 200.

## What it found

Its first run with a cut crashed. A probe's circuit that failed at a vanguard told the watch on vanguards, which forgot the probe and
so destroyed the circuit, which then closed itself. That needs a vanguard to leave the pins while it is being probed.
The same seed crashed at the same line under a debugger.

### The first frame

Real processes had a calm p95 of 1.3 s, and the simulation's was near its median. A bare socket on the rig behaved just as the model does: after a pause, ten
segments leave at once and the rest a round trip later. Visits for pages of several sizes then showed one step in both, a little apart.

| Median first byte, s, for a page of | 9 kB | 10 kB | 11 kB | 12 kB | 20 kB |
|---|---|---|---|---|---|
| Real | 0.74 | 1.05 | 1.05 | 1.03 | 1.06 |
| Simulated | 0.73 | 0.73 | 0.73 | 1.03 | 1.08 |
| Real, with a short first frame | 0.75 | 0.75 | 0.75 | 0.75 | 0.75 |
| Simulated, with it | 0.73 | 0.73 | 0.73 | 0.73 | 0.73 |

A frame of up to 16 cells is one sealed message. If it does not fit in those ten segments, none of it can be passed on for a round trip, and that
happens again on each of seven links. The traffic's 10 kB page lay between the two steps. Why the real step comes two cells earlier was not traced.

So the first frame of each write now has at most four cells, which costs 65 bytes for a longer write. By itself, on seed 1, that took the p99 of `calm` from
1.08 to 0.75 s. In `lossy` it took the p50 from 0.91 to 0.79 s and the p99 from 1.45 to 1.22, for 4% more packets. No other size was tried.

## The collapse and the largest runs

This is the detail behind [simulation.md](../tools/simulate/README.md), as it stood shortly before 0.4.0.

It reproduces [the collapse](results-0.4.1/scale.md#the-next-bottleneck), whose real figures are on that page. These are seeds 1 to 3 at eee2095.

| | Success in the worst 10 s | In the last 10 s | Owed fetches that failed | Last slice with a p99 over 2 s, after the cut; after the return |
|---|---|---|---|---|
| `collapse` | 8, 2, 2% | 84, 74, 83% | 33, 64, 53 | It does not recover |
| `recovery` | 100% | 100% | 0 | Ends at 20 s; at 25 s |

Today `collapse` serves all but one of 38,444 visits on those seeds, and no owed fetch fails. Seed 1 misses the goal for p99 in one slice, with 2.3 s.
On release 0.3.0, from 45 s after the return, `collapse-small` serves every visit on fifteen of seeds 61 to 76, and 98.8% on seed 73. Three real runs served every one.
During the cut it serves about 60%. [The journal](bugs/directory/collapse-small.md) has both.

`large` is 3,000 relays, 150,000 clients, 40,000 services and five minutes of 1,000 visits a second. Its goal is 20 minutes and 32 GiB.
Each is one run, on 32 AMD EPYC cores with 125 GiB.

| | Commit | Threads | Time | CPU | Memory |
|---|---|---|---|---|---|
| `large`, beside other work | c43b1b8 | 8 | 10.6 min | 64 min | 31.8 GiB |
| `large`, with larger idle sockets | ab3d2b4 | 32 | 3.5 min | 66 min | **32.3 GiB** |
| 600,000 clients, 160,000 services and 30 s of 4,000 visits a second, with no shared rosters | e32b7d2 | 32 | 3.1 min | 85 min | 91 GiB |

All served every visit. Memory is the limit, so that machine holds about 0.4 of the target. `medium` takes about 4 CPU minutes and 4 GiB.

## Beside real processes, seed by seed

This is the detail behind [simulation.md](../tools/simulate/README.md), as it stood shortly before 0.4.0.

Each cell is seeds 1, 2 and 3 of `scripts/simulate NAME` or of [`scripts/rig run NAME`](../rig/README.md), at ab3d2b4, on 32 AMD EPYC
cores. The six real runs went side by side. The rig rounds waits up to 10 ms, and its switch was 0.3 ms late with each packet.

| | Real | Simulated | Difference of the means |
|---|---|---|---|
| `calm`: p50, s | 0.74, 0.72, 0.72 | 0.73, 0.70, 0.73 | −1% |
| p99, s | 0.77, 0.77, 0.77 | 0.75, 0.75, 0.74 | −3% |
| Packets for a visit | 311, 290, 313 | 310, 288, 300 | −2% |
| CPU for a visit, ms | 17.7, 17.5, 18.0 | 9.1, 8.9, 9.1 | **−49%** |
| `lossy`: p50, s | 0.80, 0.81, 0.80 | 0.79, 0.78, 0.79 | −2% |
| p99, s | 2.04, 1.54, 1.50 | 1.22, 1.36, 1.22 | **−25%** |
| 1 MB, p50, s | 5.9, 5.2, 5.1 | 4.9, 5.1, 4.9 | −9% |
| Packets for a visit | 1,170, 1,212, 1,158 | 1,133, 1,108, 1,174 | −4% |
| Segments sent again | 2,291, 2,496, 2,395 | 2,434, 2,210, 2,416 | −2% |
