# A third less CPU in relays: missed

**The problem.** At [the whole target](whole-target-0.5.0.md) a visit costs relays 18.4 ms. The goal was a third less, for at most 3% on the p50.

**Chosen:** a relay no longer asks the kernel about links that have had everything acknowledged, and does less for each idle link. That removes calls, but **we cannot show a gain in time**.
Batching gains nothing at this load. Huge pages for a relay's code gain 7 to 10%, and are left out because they weaken address randomisation.

## The floor

On the rig, 24 relays each carried the whole's 3 visits a second, with its dead lookups and chats. A visit cost them 12.2 ms, on a Xeon with no hardware counters whose other cores were full.
They had a few hundred links each, and not 4,300. The simulation, with 90 relays at that rate, counts 151 reads, 124 writes, 151 calls for `TCP_QUICKACK` and 104 for `TCP_INFO` in a visit.

| Part | Share | ms | Needed |
|---|---|---|---|
| The kernel: waking, reading and sending | 27% | 3.3 | Nearly all, while each cell crosses a link alone |
| Curves | 12% | 1.5 | All: 20 handshakes, at 32 µs an agreement |
| Ciphers and hashes | About 7% | 0.8 | All |
| Our code and the C library. No function is over 3.5% | About 54% | 6.6 | Little, if it were warm |

**So the floor is about 5.6 ms, and a third off needs three fifths of our own code's time.** That time is mostly waiting for memory. After 2.5 ms of sleep, 64 dependent first touches cost:

| They lie | ns each, in two runs |
|---|---|
| In one page | 73, 92 |
| In 64 adjacent pages | 165, 156 |
| Scattered over 16 MiB | 370, 341 |
| The same on huge pages | 243, 231 |
| Scattered, but all prefetched together | 114, 113 |

A lone cell costs a relay about 100 µs, which is a few hundred such touches. They are spread over the whole path.

On a real worker of a tenth, relays were 47% kernel, 42% our program and 10% the C library, so less still is ours there. Relays took 15% of its cores, crowds 11%, and the tunnel with its kernel threads about 22%.

## How to measure 1%

| Method | Agrees within | Catch |
|---|---|---|
| One network, whose relays all change trial every 40 ms | 1%, in 100 s | Only for what can be switched. Large pages make it noisy, so they were left out |
| Two networks at once on the same cores, by CPU for each segment sent, with the crowds as a control | 2% | Its cores must not be full: with four networks, visits failed |
| `relay_bench mesh`, with the builds at once | 2%, as a mean of eight | **Copy the program afresh for each run.** One file was 5% better than another in three runs, and then 3% worse in three |

## Batches

A relay gets about 400 cells a second, so one comes every 2.5 ms. The p50 allows 0.75 ms at each crossing.
If it ignores its sockets for *d* after each turn, a turn takes λ*d* + e^(−λ*d*) cells. At 2 ms that is 1.25, for a mean delay of 0.64 ms. But 45% of the naps find nothing, and each of those is one more wake-up.
A grid of 1.5 ms has more ticks than there are cells.

| After each turn | Turns for a cell | µs for a cell |
|---|---|---|
| No nap | 0.55, 0.55 | 75.1, 74.3 |
| 1.5 ms | 0.46 | 81.9 |
| 4 ms, which by arithmetic is over twice what the p50 allows | 0.36 | 76.4 |

An earlier run, with 2 ms and large pages, gave 72.1 and 73.1 against 83.6 and 77.3. **Even a third fewer turns saves nothing.** Cells of one turn have different links and circuits, and often different code, so they warm little for each other.
Nor would they share packets, among thousands of links. This machine polls before it halts, and the real workers halt, so a wake-up costs more there. We did not run naps on them.

## Each other trial, by itself

| Trial | Result | |
|---|---|---|
| No `TCP_INFO` for a socket that has had all acknowledged and has not written since. A review asks the roster only about new and idle links, and a roster entry looks only at the links of relays that changed | With 3,000 links, 21,965 calls in 30 s became 12,883. A cell took 57.5 µs against 57.2, which is noise. The bench has no roster | **Kept** |
| No `TCP_INFO` at all, as a bound | 75.0 µs against 75.1 and 74.3 | So the shared window asks as it did |
| No `TCP_QUICKACK` at all, likewise | 74.6 | It saves 34 packets |
| Prefetching the 300 or 1,000 hottest lines of code at each wake-up; or one line of each hot page | 74.7, 75.9; 74.6 | No |
| Prefetching a cell's link, stream, socket and channel | 57.4 against 58.1 in the bench, and 56.3 in a cruder form, which showed nothing on the rig | No |
| A busy link keeps its keys expanded. Past its first MiB, expanding them is 5% of a relay's profile and 3% of a host's | 46.9 against 48.0, with four links | No: within the noise |
| The 750 hottest functions placed together, in 77 pages where they had been in 300 | 77.9 µs a segment against 77.7 | No, [as before](cold-wake-ups.md#tried-and-not-kept) |
| Heaps on huge pages | About 2.5% off relays, in two trials, and up to 2% off crowds | No: a daemon trims its heap every 20 s, which splits them |
| **A relay's code on huge pages** | 70.1, 70.5 and 79.6 µs a segment against 77.9, 77.3 and 85.8: **7 to 10% less**. Switched on in running relays, 5 and 6.5% | No: see below |

Relays had no reads that ended in `EAGAIN`, and almost no `epoll_ctl` or timer calls, to remove. The shared window held 0.4% of the links that asked, for 12 ms each.
[The trials](wake-ups-trials.patch) and [the huge pages](wake-ups-huge-pages.patch) apply to beae6167.

**Huge pages cost safety.** The kernel maps a file with them only at a multiple of 2 MiB, so the program's address has 19 random bits where it had 28. One program plays every role, so clients would pay too.
The gain is about 2% of a worker. A private copy of the code would keep the bits, but needs memory that is first written and then run, which our systemd units forbid. A program for relays alone would spare the clients.
We cannot say why huge pages gain where placing the hot code together does not.

## Packets

A third of a visit's packets are bare acknowledgements, and most answers come 10 ms or more after TCP's 40 ms have run out. From Linux's source as we recall it, that wait doubles only when it expires outside the interactive mode, and leaving that mode sends the acknowledgement unless a byte is left unread.
That would rest on nothing documented, and would lengthen every link's round trip and its wait before a repeat. We did not build it.

## Why relays were still dialling

Links are not closed needlessly. The simulation ran 200 relays with as many circuits for each pair as the whole has, for its 340 s, on one seed. The whole has 225 times the pairs, and opened 1.58 million connections.

| Cause | Dials | At the whole, by that factor |
|---|---|---|
| Two relays' first circuit. It falls from 20 a second to 1 | 1,819 | 410,000 |
| With 2% of the relays throttled: more between relays | 53 | 12,000 |
| With 3% of the machines cut off for 90 s: more of all kinds, which includes those that failed | 4,821 | 1.1 million at most, since clients' dials grow by less |
| Authorities' probes | 1,955 | 29,000, by 15 |

A network that has run for an hour has only the last, and those of its churn.

## Clients and hosts

With 3,000 clients or 800 services in a process, at 20 visits a second each, a visit cost clients 8 ms and hosts 3, under the profiler. We changed nothing for them.

| Share | Largest parts |
|---|---|
| Clients | X25519 22%; blinding and checking signatures 6%; `malloc` 5%; `PinChoice::current` 3%; the crowd's one heap of timers 3% |
| Hosts | X25519 12%; looking at backends 6%; `Publisher::status` 5%; `Origin::watched_guards`, which walks every circuit at each heartbeat, 4% |

No one of those but the curve is 0.3% of a worker.

## What stands in the way

A visit is about 190 packets with data, each of which meets a cold cache, and 100 acknowledgements. Only fewer cells, or [another transport](datagram-links.md), would take off a third.
