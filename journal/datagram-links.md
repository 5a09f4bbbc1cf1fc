# Datagram links: tried, and not taken

**The problem.** In [the whole target](whole-target-0.4.1.md), two thirds of the machines' CPU went to carrying packets. A visit took 324, and about 215 of them carry data.
Most others are TCP's acknowledgements, which a transport of our own could put in its replies. [An earlier trial](forks.md#not-datagrams) had no repeats and no congestion control.

**The trial.** [datagram-links.patch](datagram-links.patch) applies to 2cc9557f, and is switched by the environment. It is model-written throwaway code, which no test has run.
Each figure is simulated and from one run, but for the last row.

| | TCP with BBR | Tuned TCP | Datagrams |
|---|---|---|---|
| Packets for a visit, at a sixth of `cost-mix` | 392 | 345 | 268 |
| Capacity where packets are the limit, estimated | 180 | 200 | 270 |
| `lossy`: p99, s | 1.41 | 1.42 | 1.21 |
| Real lines: p99; 1 MiB's p50, s | 2.86; 3.65 | 2.79; 3.64 | 2.75; 3.04 |
| On a real kernel, with ngtcp2 1.24: KiB a link; µs a lone cell; Gbit/s a core | 5.5; 45; 12 | | 23; 105 to 148; 3.6 |

At its full load, `cost-mix` went from 360 packets to 249.

**We stay on TCP.** Datagrams save a third of the packets, for four times the memory and up to three times the CPU. They would replace nothing either: bridges need TCP, and without the shared window a restart served 8%.

What TCP can have instead. The first two [have since been tried](delayed-acknowledgements.md), the second with 150 ms:

| Option | Gain | Cost |
|---|---|---|
| No quick acknowledgements | 11% of the packets | 0.05 s of the p99 under loss |
| `TCP_RTO_MIN_US` of 50 ms | A lost cell crosses in 177 ms and not 323, on a real kernel | It harms a strained network, so only while lag is low |
| `TCP_RTO_MAX_MS` of 1 s | The first slice after a heal takes 1.9 s and not 3.5 | Not tried with a limit on packets |

The simulator has since taken the patch's model of BBR. `tools/switch` exempts UDP from its limits, so it cannot judge datagrams.
