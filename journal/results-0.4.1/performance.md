# Performance

This page left the manual in 0.5.0, and its figures are of the builds that it names. [Performance](../../docs/performance.md) has today's.

These are release 0.4.0's figures, beside those of Tor 0.4.9.11 and of release 0.3.0. The journal (`journal/release-figures.md`) has each run's commit, and
earlier figures (`journal/earlier-figures.md`).

Unless a section says otherwise, the machine was a KVM guest with Linux 6.18 and 32 cores of an AMD EPYC of family 25, which lacks AVX-512. It ran nothing else, though its host had other tenants.
A cell with three figures gives three runs in order, and one figure stands for three that agree. One machine shows round trips and CPU, and not what a network of volunteers would give.

## Against Tor

    git worktree add ../old a8af662 && ../old/scripts/build     # release 0.3.0
    scripts/build
    sudo scripts/rig table --tor --baseline ../old --seed N     # N = 1, 2, 3; eight minutes each

Every scenario has a new network of 40 relays. Links have a round trip of 50 ms and no loss or bandwidth limit, and the lines for CPU have no delay.
One run measures all three contenders, three jobs at a time, each on 10 cores of its own. The [yardstick](../../docs/development.md) defines each scenario, and Tor's set-up.

| Line | Tor | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Cold first byte, p50, s | 1.91 | 0.94 | 0.94 |
| The same, p99 | 2.26 | 0.95, 0.94, 0.94 | 0.94, 0.95, 0.94 |
| On uneven links, p99 | 4.00, 3.82, 3.61 | 1.84, 1.52, 1.60 | 1.75, 1.76, 1.60 |
| With [early data](../../docs/protocol/early-data.md), p50 | 1.57 | 0.79 | 0.79 |
| A return with new SOCKS credentials, p50 | 1.50 | 0.94 | 0.94 |
| A new connection on an idle session, p50 | 0.71 | 0.71 | 0.71 |
| The same, if the request is sent before the SOCKS reply | 0.36 | 0.71 | 0.71 |
| 1 MiB, with the rendezvous, p50 | 3.54, 3.44, 3.48 | 1.25 | 1.30, 1.30, 1.25 |
| From a host's start to its first visit | 7.0, 7.1, 7.4 | 2.1, 2.0, 2.0 | 2.0 |
| One stream, MB/s | 1.0, 1.1, 1.2 | 28.1, 28.7, 28.8 | 28.3, 28.0, 28.8 |
| One stream with no delay, MB/s | 4.7, 6.0, 5.3 | 356, 365, 361 | 312, 384, 341 |
| Relays' CPU for a GB, s | 74, 75, 71 | 9.7, 9.6, 9.4 | 10.3, 9.0, 9.5 |
| CPU of all nodes for a cold visit, ms | 34.7, 34.4, 33.9 | 11.9, 12.0, 11.4 | 10.1, 10.6, 9.6 |

The goals of 600 MB/s for one stream and 7 ms for a visit are both **missed**. The journal (`journal/cpu.md`) has what limits them.
Tor is quicker on one line, because a connection after a pause [waits for its host's word](../../docs/errors.md#what-success-means) unless the client has `--quick-connect`.

### When relays fail

In the same runs, a tenth of the relays get SIGKILL (`crash`) or SIGSTOP (`freeze`). The next minute's 360 returns and 360 connections on idle sessions count, and so do 60 slow downloads that were under way.
The p99 is the worse of the two kinds', and a failed visit's time is infinite. It depends on whose guards fail, which the seed does not fix.

| Line | Tor | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `crash`: p99, s | 8.2, 5.1, ∞ | 1.20, 0.95, 1.20 | 1.04, 1.09, 0.96 |
| Failed visits | 3, 2, 8 | 0 | 0 |
| Whole downloads | 26, 21, 37 | 60 | 60 |
| `freeze`: p99, s | ∞ | 2.48, 4.00, 2.34 | 3.09, 2.97, 3.09 |
| Failed visits | 230, 228, 178 | 0 | 0 |
| Whole downloads | 38, 30, 32 | 60 | 60 |

## Real lines, beside Tor

    sudo scripts/rig run lines --seed N [--tor] [--set congestion=bbr] [--set rig.lock_congestion=true]      # N = 11 to 15

There are 100 relays of 2 to 500 Mbit/s in four regions, with 0.3% loss, and every visit is cold. Each cell is the median of five runs, and their range, in seconds.
They are of `d5279170` and Tor 0.4.9.11. All 25 ran at once on 32 cores of an AMD EPYC, where the switch was 0.6 to 1.2 ms late, so the times are somewhat high.

| Line | TCP's default | Lanternhouse | Tor | Ratio | Goal | Result |
|---|---|---|---|---|---|---|
| First byte of 1 KiB, p99 | BBR | 4.0 (3.7 to 5.4) | 10.1 (8.2 to 13.5) | 0.39 | 0.33 | **Missed** |
| | Cubic | 4.4 (3.9 to 4.7) | 9.6 (8.2 to 13.4) | 0.46 | 0.33 | **Missed** |
| | Cubic, with no BBR to be had | 5.0 (4.0 to 5.6) | The same | 0.51 | 1 | Met |
| 1 MiB, p50 | BBR | 3.0 (2.8 to 4.1) | 8.6 (8.4 to 12.0) | 0.35 | 0.33 | **Missed** |
| | Cubic | 3.3 (3.0 to 3.4) | 11.0 (10.1 to 15.2) | 0.30 | 0.33 | Met |
| | Cubic, with no BBR | 8.0 (7.0 to 9.9) | The same | 0.72 | 1 | Met |
| 1 MiB, p95 | BBR | 6.2 (6.1 to 7.7) | 15.4 (13.7 to 20.8) | 0.402 | 0.4 | **Missed** |
| | Cubic | 6.0 (5.4 to 7.3) | 21.0 (15.8 to 30.6) | 0.28 | 0.4 | Met |
| | Cubic, with no BBR | 26.0 (12.2 to 41.0) | The same | 1.24 | 1 | **Missed** |

Lanternhouse served all of its 11,920 visits, and Tor all but 3 of 7,993. With no BBR, at least half of one run's 4 MiB downloads did not finish.
The journal (`journal/pages-on-real-lines.md`) has the floor, and what limits a host that has only cubic.

## What the yardstick leaves out

    sudo scripts/rig yardstick lanternhouse CASE --seed N      # N = 1, 2, 3

Each case has 40 relays and 50 ms links of its own. They ran side by side, on two to six cores each. Figures are medians, and Tor was not run.

| Case | What is timed | Seconds |
|---|---|---|
| `series` | First byte of a session's later connections. Each asks the host, and so **misses** the goal of 0.37 | 0.71 |
| `again` | A return by the same identity, with its descriptor cached and no session | 0.73 |
| | The same with early data | 0.58 |
| `page` | A first visit for 30 KiB, then two rounds of six parallel streams of 100 KiB | 2.26, 2.26, 2.25 |
| `browse` | In 0.5.0, a page of 83 requests and 4.3 MB with `--relays 24 --set 'relay:--bandwidth 6MB/s'`: Firefox; Chromium. It also runs on Tor. The goal of 2.5 is **missed** | 2.25, 2.65, 2.57; 3.56, 3.61, 3.61 |
| | The site's next page | 1.45; 1.39 |
| `upload` | 1 MiB, from connected to answered. One of 50 MiB goes at 27 to 28 MB/s | 0.76, 0.77, 0.72 |
| `start` | A client with an empty state folder, until `ready` | 0.70 |
| | Until its first answer | 1.64 |
| `dead` | `not_found`, for an address with no descriptor | 0.25 |
| | The error for a host that stopped, or was killed, 35 s before | 1.47 |

## A host

    cmake --build build --target crowd_tool
    python3 -m bench.crowd RATE... --seconds 10 --clients 20 [--cores 4 [--loops]] [--hosts 6]

It offers each rate, in visits a minute, to an ordinary `serve` that has its cores to itself. The backend, 24 relays and the clients share the other cores, and talk over loopback with no delay.
Each visit keeps the descriptor, takes a fresh rendezvous, and checks every byte of 1 KiB. A rate passes if 99% are served inside 10 s.
It needs `python3-pytest`, and `$LANTERNHOUSE` names another build. It cannot drive Tor.

These are the highest rates tried that passed three runs of three, with the two releases in turn.

| Visits a minute | 0.3.0 | 0.4.0 | Its p99, s | Goal | Result |
|---|---|---|---|---|---|
| One core | 90,000 | 130,000 | 0.04, 0.13, 0.49 | 120,000 without AVX-512 | Met, with the core full. The goal of 180,000 with AVX-512 is **not shown** |
| Four cores, one loop | 260,000 | 320,000 | 0.09, 0.12, 0.86 | | |
| Four cores, `--loops 4` | | 440,000 | 0.43, 0.43, 0.44 | 600,000 | **Missed**: it used 3.9 cores |
| Six hosts that share, with a core each | | 360,000 | 0.15, 0.81, 0.49 | 1,000,000 | **Missed**: at 400,000 the network on that machine was full in one run of three |

So short a run can pass while it falls behind. At 260,000, release 0.3.0 joined visitors at 193,000, 261,000 and 220,000 a minute, and at 320,000 one run of 0.4.0 joined 295,000. All the others kept within 2% of their rate.
The journal (`journal/host-loops.md`) has the profile and the limits.

## A relay

    cmake --build build --target relay_bench_tool       # copy tools/relay_bench into 0.3.0's checkout
    build/tools/relay_bench handshakes                  # and cells

It runs a middle relay's links and circuits on one thread, and its neighbours on others, which check every reply and cell. The two releases ran in turn.

| On one core | 0.3.0 | 0.4.0 | Goal | Result |
|---|---|---|---|---|
| Handshakes a second | 7,900, 8,800, 8,300 | 12,800, 13,300, 12,500 | 30,000 | **Missed** (`journal/aws-lc.md`) |
| Gbit/s over 3,000 circuits | 3.3, 3.7, 3.3 | 5.3, 5.2, 4.9 | 8 | **Missed** (`journal/busy-relay.md`) |

## The library

    LD_LIBRARY_PATH=build PYTHONPATH=python python3 -m bench.library [--round-trip-ms 50 --mib 16]

A visitor and a service of each kind take turns on one network of 24 relays. They had six cores of an Intel Xeon, which other work also used.
Figures are medians of three turns at 50 ms, and of six on loopback, where single turns differ by a third.
The command also times plain requests through the HTTP proxy. In 0.4.1 (`journal/cost-of-0.4.1.md`) a later first byte through SOCKS takes 0.72 s.

| | Daemons and SOCKS | C | asyncio |
|---|---|---|---|
| A cold first byte at 50 ms a link, s | 0.96 | 0.97 | 0.96 |
| A later one on that session, s | 0.37 | 0.36 | 0.36 |
| One stream at 50 ms, MiB/s | 8.7 | 8.9 | 9.8 |
| One stream on loopback, MiB/s | 199 | 199 | 178 |

## Idle and asleep

    scripts/simulate idle-period         # traffic: four hours, 100 relays with churn, seeds 1 and 2
    python3 -m bench.idle --minutes 6    # wake-ups: real processes, 96 relays with the churn of 3,000
    python3 -m bench.sleep --minutes 60  # sleep: real processes, 24 relays, 50 ms a link

| | Figure | Goal | Result |
|---|---|---|---|
| An idle client's traffic in a month | 79 to 80 MB | 50 MB | **Missed** |
| That of a [quiet](../../docs/protocol/circuit.md#probing-vanguards) host with one service | 258 to 278 MB | 200 MB | **Missed** |
| Its wake-ups a second in 0.4.0; a client's | 0.12 to 0.13; 0.09 | 0.1 | **Missed** |
| The same over a whole period, simulated | 0.21 to 0.23; 0.08 | 0.1 | **Missed** |
| Wake-ups in an hour asleep, with no connection open | 0 | None | Met |
| From `wake` to a client's first byte, after that hour | 1.44 to 1.58 s | 3 s | Met |
| From a host's `wake` to a visitor's first byte | 1.62 to 2.40 s | 3 s | Met |

With 3,000 relays the roster should take about 10 MB a month more. The journal (`journal/idle.md`) has what the bytes are for, and the floor of each row.
