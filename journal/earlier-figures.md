# Earlier figures

[Performance](../docs/performance.md) has today's. These are the runs that they replaced, newest first, as they were written down. The first four sections are of builds between 0.3.0 and 0.4.0.
Two of them misled us, since other benchmarks shared their machine: [one stream is no slower](cpu.md#release-040) than in 0.3.0, and [a busy relay gained more](busy-relay.md#what-each-change-gained) than they show.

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
[The journal](pages-on-real-lines.md) has the floor, and what limits a host that has only cubic.

## Later connections and pages

    sudo scripts/rig yardstick lanternhouse series      # and browse

One run each, with 50 ms links, on six shared cores of an Intel Xeon.

| Line | Seconds | Goal | Result |
|---|---|---|---|
| First byte of a session's second connection | 0.73 | 0.37 | **Missed**: it asks the host, as does any after a pause of 3 s |
| Of each one after that | 0.37 | 0.37 | Met |
| A page of 30 images, a minute after the last, in Firefox | 1.70, 1.12, 1.05 | 1.25 | Met at the median |
| In Chromium | 3.38, 2.27, 2.19 | 1.25 | **Missed**: it makes six requests at a time, which takes 2.1 s |

## A host

    cmake --build build --target crowd_tool
    python3 -m bench.crowd RATE... [--cores 4 [--loops]] [--hosts 4]

It offers each rate, in visits a minute, to an ordinary `serve` that has its cores to itself. The backend, 24 relays and 16 clients share the other cores, and talk over loopback with no delay.
Each visit keeps the descriptor, takes a fresh rendezvous, and checks every byte of 1 KiB. A rate passes if 99% are served inside 10 s.
It needs `python3-pytest`, and `$LANTERNHOUSE` names another build.

These are the highest rates tried that passed three runs of three, in turn with 0.3.0 (`a8af662`). The machine had 32 cores of an AMD EPYC of family 25, which lacks AVX-512, and ran nothing else.
Each rate lasted only 8 s (`--seconds 8 --clients 20`).

| Visits a minute | 0.3.0 | 0.4.0 | Its p99, s | Goal | Result |
|---|---|---|---|---|---|
| One core | 80,000 | 120,000 | 0.28, 0.28, 0.07 | 120,000 without AVX-512 | Met, with 0.93 to 0.98 of the core. The goal of 180,000 with AVX-512 is **not shown** |
| Four cores, one loop | 260,000 | 320,000 | 0.19, 0.09, 0.12 | | |
| Four cores, `--loops 4` | | 400,000 | 0.18, 0.12, 0.20 | 600,000 | **Missed**: it used 3.7 cores |
| Six hosts that share, with a core each | Not measured | 400,000 | 0.37, 0.87, 0.44 | 1,000,000 | **Not shown**: at 500,000 the network on that machine was full |

So short a run can pass while it falls behind: at 260,000, release 0.3.0 joined visitors at 227,000, 253,000 and 263,000 a minute. All the others kept within 2% of their rate.
The first row is of `bb29b056`, and the rest of `36cf18ab`.
[The journal](host-loops.md) has the profile and the limits.

## A relay, a stream and a cold visit

    cmake --build build --target relay_bench_tool
    build/tools/relay_bench handshakes                  # and cells; copy tools/relay_bench into an older checkout
    scripts/rig yardstick lanternhouse bulk             # and quick-visits

`relay_bench` runs a middle relay's links and circuits on one thread, and its neighbours on others, which check every reply and cell.
These are three runs of each in turn, on the same kind of machine. They ran side by side with a host's benchmark, on 8 to 14 cores each, and that one's load was half as high again for 0.4.0. Tor was not run.

| Line | 0.3.0 (`a8af662`) | 0.4.0 (`bb29b056`) | Goal | Result |
|---|---|---|---|---|
| A relay's handshakes a second, on one core | 8,000, 8,200, 8,400 | 12,500, 12,700, 12,300 | 30,000 | [**Missed**](aws-lc.md) |
| Its Gbit/s over 3,000 circuits | 2.9, 3.1, 3.6 | 3.5, 3.7, 4.1 | 8 | [**Missed**](busy-relay.md) |
| One stream with no delay, MB/s | 318, 342, 353 | 285, 313, 329 | 600 | [**Missed**, and 8% slower](cpu.md#release-040) |
| CPU of all nodes for a cold visit, ms, upkeep included | 11.8, 11.8, 12.3 | 11.3, 10.5, 9.9 | 7 | [**Missed**](cpu.md#release-040) |

## Release 0.3.0

    scripts/rig yardstick lanternhouse cold      # and cost, bulk, bulk-wan, freeze; from each checkout

Three runs of 0.2.0 (`9da2193`) and of `ad5b0b6` in turn, on 32 cores of an AMD EPYC that ran nothing else. Four scenarios ran side by side, on 8 cores each.
The sections below are of earlier releases, unless they say otherwise.

| Line | 0.2.0 | 0.3.0 |
|---|---|---|
| Cold first byte at 50 ms, p50, s | 0.734, 0.735, 0.735 | 0.937, 0.937, 0.938 |
| The same, p99, s | 0.739, 0.738, 0.737 | 0.939, 0.941, 0.943 |
| Reuse, p50, s | 0.706, 0.706, 0.706 | 0.706, 0.706, 0.705 |
| CPU of all nodes for a cold visit, ms | 9.3, 11.3, 11.2 | 12.6, 13.1, 13.4 |
| One stream, no delay, MB/s | 362, 306, 315 | 314, 310, 279 |
| One stream of 50 MiB at 50 ms, MB/s | 26.8, 28.5, 28.6 | 27.9, 27.7, 25.8 |
| `freeze`: the worse p99, s | 3.09, 2.22, 3.35 | 3.70, 3.63, 2.85 |
| `freeze`: failed visits | 0, 0, 0 | 0, 0, 0 |

A first visit is four link round trips slower, since its [hello no longer rides in the lookup](#the-hello-in-the-lookup).

## What a visit costs the network

    git worktree add ../old 90543dc && ../old/scripts/build      # release 0.1.0
    scripts/rig yardstick lanternhouse cost                      # and cold, crash, freeze, bulk; from each checkout
    scripts/rig run quiet --programs ../old/build                # and quiet:idle, quiet:dead

Times are three runs of `a432118` and 0.1.0, in turn or side by side, on a quiet machine with 32 cores of an AMD EPYC. Each had 7 to 10 cores.

| Line | Tor | 0.1.0 | 0.2.0 | Goal | Result |
|---|---|---|---|---|---|
| CPU of all nodes for a cold visit, ms | 33.4, 33.0, 33.2 | 11.7, 12.5, 12.6 | 10.2, 11.1, 10.9 | 0.2 of Tor | **Missed**: 0.33 |
| Cold first byte, p50, s | | 0.937, 0.938, 0.938 | 0.736, 0.737, 0.737 | No worse | Met |
| `crash`: the worse p99, s | | 1.14, 0.96, 1.24 | 0.94, 0.95, 0.75 | No worse | Met |
| `freeze`: the worse p99, s | | 2.09, 2.52, 1.88 | 2.86, 2.84, 2.40 | No worse | **Missed** |
| One stream, MB/s | | 348, 322, 332 | 352, 318, 338 | No worse | Met |
| The same at `a43beeb`, whose writes begin with a short frame, beside a fault test | | | 330, 308, 297 | No worse | **Not shown** |
| Services brought up in a second (`start`) | | At most 111, by its pacing | 381, 377, 380 | 500 | **Missed** |

Counts are of real processes at an MTU of 1,500, less an idle network's, on a busy machine. A cell with one figure is one run. Runs last 50 to 200 s,
so a session's goodbye, which is 7 segments, is in neither column.

| Line | 0.1.0 | 0.2.0 | Goal | Result |
|---|---|---|---|---|
| Segments with data for a cold visit, by a client that visits every 20 s | 193 | 118, 114, 115 | 105 | **Missed** |
| Hop handshakes for it | 15.2 | 6.2, 6.2, 5.7 | 10 | Met |
| Segments with data for a dead lookup | 46 | 57; 43 simulated | 0.6 | **Missed** |
| For a publish | Not measured | 122, simulated | 0.6 | **Missed** |
| Packets an hour on an idle client's links | 1,940 | 390; 630 in a whole simulated hour | Half | Met |
| On those of an idle host with one service | 6,190 | 4,320 | Half | **Missed** |
| All packets for a visit at the target's mix (`mix`) | Not measured | 331, simulated | 0.6 | **Not shown** |

[The journal](diet.md#what-still-misses) has the floor of each, and what was tried.

## The hello in the lookup

    scripts/rig yardstick lanternhouse cold [--optimistic] --seed N      # N = 1, 2, 3; and `tor cold`
    scripts/rig yardstick lanternhouse cost --seed N [--set client:--separate-hello=false --set host:--separate-hello=false]

With `--separate-hello=false`, a first visit's [hello rides in its lookup](../docs/protocol/ride.md). That was the default of 0.2.0, and is in all its figures on this page. *Separate* is today's default, and takes 4 more link round trips. These are three runs of `b4e3535` and Tor 0.4.9.11, side
by side and not in turn, with 50 ms links. The machine had 32 cores and other work, at load averages of 25 to 105, which shows in every p99 and in the CPU.

| Line | Tor | Separate | In the lookup | Goal | Result |
|---|---|---|---|---|---|
| Cold first byte, p50, s | 1.96, 2.07, 1.95 | | 0.743, 0.742, 0.742 | 0.75; 0.39 of Tor | Met: 0.38 |
| p99, s | 2.33, 2.47, 2.36 | | 0.84, 0.88, 0.84 | 0.75; 0.34 of Tor | **Missed** here: 0.36. On the quiet machine above, 0.75, 0.75 and 0.74 s |
| With early data, p50, s | | | 0.590, 0.589, 0.588 | 0.60 | Met |
| p99, s | | | 0.67, 0.69, 0.70 | 0.60 | **Missed** here, and not measured on a quiet machine |
| CPU of all nodes for a cold visit, ms | | 15.3, 15.3, 13.5 | 13.5, 13.6, 11.9 | At most a tenth worse | Met: 12% less |
| The host's part of it, ms | | 1.91, 1.89, 1.69 | 1.95, 1.92, 1.70 | At most a tenth worse | Met. A core's visits a minute were not measured |
| Messages for a cold visit, simulated | | 132, 135, 134 | 111, 112, 113 | Ten fewer | Met |
| Segments with data (`quiet`) | | 140, 136, 135 | [22 fewer](#what-a-visit-costs-the-network) | 105 | **Missed** |

A dead or frozen seat, and a host that has just restarted or moved, cost no more time than with a separate hello. A seat that takes a hello and drops it does:
about seven round trips. [The journal](ride.md) has the simulated runs, with faults, floods and a host's upkeep.

## From inside `run`

    scripts/rig yardstick lanternhouse inside --seed N      # N = 1, 2, 3

Three runs of `a43beeb`, side by side on 10 cores each, at load averages of 3 to 15.

| Line | SOCKS | `run` | Goal | Result |
|---|---|---|---|---|
| Cold first byte at 50 ms, s | 0.749, 0.749, 0.750 | 0.751, 0.752, 0.752 | At most 5% slower | Met |
| The same with no delay, ms | 9.3, 9.7, 9.8 | 10.5, 11.1, 10.8 | At most 5% slower | **Missed** by about 1 ms |
| One stream, MB/s | 233, 235, 228 | 242, 242, 223 | Half | Met |

## Against Tor

    git worktree add ../baseline 2a90dc9 && ../baseline/scripts/build
    scripts/build
    scripts/rig table --tor --baseline ../baseline --seed N     # as root, for N = 1, 2, 3; nine minutes each

This whole section is of release 0.1.0: the tables above give the lines that have been measured since.
"0.1.0" is commit `d383c3b`, [`baseline`](baseline.md) is commit `2a90dc9`, and Tor is Debian 12's
0.4.9.11. Each cell gives the three runs in order. The ratio is 0.1.0's median over Tor's, and a goal with no
unit is the most that the ratio may be. Links have a round trip of 50 ms, except on the two CPU lines and
where stated. The [yardstick](../rig/README.md#the-yardstick) defines each scenario, and Tor's set-up.

**Other tenants disturbed the second and third runs.** The machine's virtual CPUs waited for real ones for 4, 669 and 898 s in all, in
runs of about 500 s, and Tor's times suffered too. The first run agrees with [three runs of an earlier commit](baseline.md#an-earlier-comparison).

| Line | Tor | `baseline` | 0.1.0 | Ratio | Goal | Result |
|---|---|---|---|---|---|---|
| Cold first byte, p50, s | 1.914, 1.926, 2.443 | 0.939, 0.941, 0.943 | 0.936, 0.938, 1.060 | 0.487 | 0.5 | Met |
| Cold first byte, p99, s | 2.26, 2.30, 8.64 | 0.95, 1.15, 0.97 | 0.94, 0.99, 1.95 | 0.430 | 0.5 | Met |
| Return, p50, s | 1.496, 1.496, 1.504 | 0.938, 0.938, 0.939 | 0.934, 0.935, 0.938 | 0.625 | 0.5 | **Missed** |
| Reuse, p50, s | 0.708, 0.708, 0.708 | 0.353, 0.353, 0.353 | 0.353, 0.353, 0.355 | 0.499 | 0.55 | Met |
| Cold on uneven links, p99, s | 4.47, 3.94, 6.42 | 1.97, 1.87, 1.64 | 1.59, 1.63, 1.95 | 0.365 | 0.4 | Met; the second run alone is 0.414 |
| Cold with `--optimistic`, p50, s | 1.568, 1.794, 1.865 | 0.940, 0.942, 0.943 | 0.785, 0.786, 0.893 | 0.438 | 0.5 | **Missed** by 1 ms in the undisturbed run, so we count it as missed |
| CPU of all nodes for a cold visit, ms | 39.9, 38.1, 35.4 | 15.1, 15.4, 16.1 | 11.6, 16.5, 13.5 | 0.354 | 0.2 | **Missed** |
| One stream, no delay, MB/s | 4.6, 4.4, 4.5 | 204, 267, 262 | 358, 378, 299 | 80 | 300 MB/s | Met; the third run alone is not |
| Relays' CPU for a GB, s | 76.9, 84.3, 88.2 | 17.7, 14.8, 13.9 | 9.9, 9.3, 11.4 | 0.117 | 0.15 | Met |
| 1 MiB at 50 ms, with the rendezvous, p50, s | 3.53, 4.16, 3.49 | 1.15, 1.15, 1.16 | 1.15, 1.15, 1.30 | 0.326 | 0.4 | Met |
| One stream at 50 ms, download, MB/s | 1.00, 1.07, 0.85 | 31.7, 31.7, 31.4 | 30.6, 29.2, 24.5 | 29 | 20 MB/s | Met |
| Host start to first visit, s | 6.99, 7.38, 7.04 | 2.01, 2.01, 2.01 | 2.01, 2.01, 2.52 | 0.286 | 0.5 | Met |

The goal of 20 MB/s also holds for uploads, which are timed [below](#what-the-yardstick-leaves-out).

Reuse was measured with what is now `client --quick-connect`. By default a connection after a pause
[waits for the host](../docs/errors.md#what-success-means), and reuse takes 0.71 s, which is level with Tor and **misses** the goal.

| Missed | What limits it | Profile, and what was tried |
|---|---|---|
| Return | The yardstick returns with new SOCKS credentials. Tor shares a descriptor between identities and we do not, so it is a cold visit. `again`, below, is a return by one identity, and takes 0.50 of Tor's time. | [early-data](early-data.md#what-limits-the-return-line) |
| `--optimistic` | Its 15.5 round trips are 0.775 s, and two fifths of the rest is the delay proxy's. Fewer round trips would let a bare introduction reach the backend. | [early-data](early-data.md#what-limits-the-optimistic-line) |
| CPU for a cold visit | A visit wakes a process 96 times. The wake-ups and the curve arithmetic alone cost 7.5 ms on this machine, and the goal is 7.6 (a fifth of Tor's). | [cpu](cpu.md#what-limits-it) |

### When relays fail

A tenth of the relays get SIGKILL (`crash`) or SIGSTOP (`freeze`). The 360 return visits and 360 reuse
visits of the next minute count, and so do the slow downloads that were under way. A failed visit's time
is infinite. The goals are a p99 of at most half of Tor's and at most 5 s, no failed visit, and every
download whole.

| Line | Tor | `baseline` | 0.1.0 | Ratio | Result |
|---|---|---|---|---|---|
| `crash`, return: p99, s | 6.80, ∞, 9.64 | 0.95, 1.43, 0.98 | 1.05, 0.98, 3.45 | 0.109 | Met |
| `crash`, reuse: p99, s | 12.93, ∞, 10.18 | 0.94, 1.60, 1.26 | 1.25, 0.96, 3.04 | 0.097 | Met |
| `crash`: failed visits of 720 | 3, 60, 0 | 0, 0, 0 | 0, 0, 0 | | Met |
| `crash`: whole downloads of 60 | 26, 33, 32 | 60, 60, 60 | 60, 60, 60 | | Met |
| `freeze`, return: p99, s | ∞, ∞, ∞ | 1.58, 2.73, 3.06 | 2.73, 2.21, **7.24** | 0 | Met; **the third run is over 5 s** |
| `freeze`, reuse: p99, s | ∞, ∞, ∞ | 2.11, 3.13, 2.71 | 2.76, 2.18, **5.52** | 0 | Met; **the third run is over 5 s** |
| `freeze`: failed visits of 720 | 261, 280, 270 | 0, 0, 0 | 0, 0, 0 | | Met |
| `freeze`: whole downloads of 60 | 30, 32, 27 | 60, 60, 60 | 60, 60, 60 | | Met |

One more run of `freeze` with seed 3, by itself on 12 cores of another machine, gave 2.12 and 2.17 s.
These p99s depend on whose guards fail. A run of the older commit `79d4ea4` gave 4.34 s for `freeze`'s
returns, and [six more of each version](hedging.md#after-the-rules-for-overload) show the spread.

### At that release's last commit

`scripts/rig table --seed N` at 8398fcd, without Tor, on 30 cores of another such machine. No visit failed, and every download was whole.

| Line | Three runs |
|---|---|
| Cold first byte, p50; p99, s | 0.936, 0.938, 0.938; 0.94 in all |
| Cold on uneven links, p99, s | 1.60, 1.58, 1.45 |
| CPU of all nodes for a cold visit, ms | 12.7, 13.7, 13.0 |
| One stream with no delay; at 50 ms, MB/s | 362, 341, 360; 30.9, 30.8, 30.6 |
| Relays' CPU for a GB, s | 7.4, 8.1, 8.3 |
| `crash`; `freeze`: the worse p99, s | 0.95, 1.25, 1.14; 2.31, 2.92, 2.83 |

### Method and hardware

The machine was a KVM guest with 32 cores of an AMD EPYC (family 25), 125 GiB and Linux 6.18. It ran
nothing else, but its host had other tenants.

Every scenario has a new network of 40 relays. One run measures all three contenders, in three jobs each:
`cost`, `bulk`, and the scenarios that mostly wait, side by side. Three jobs run at a time, each on 10 cores of
its own, so two contenders never share a core.

The seed fixes the uneven links' delays and which relays fail, but not which guards the nodes draw. A
stream's speed is the median of five downloads, and a host's start the median of three hosts. All of
this is one machine, with a delay proxy that has no loss, slow start or bandwidth limit. It shows round
trips and CPU, and not what a network of volunteers would give.

## What the yardstick leaves out

    scripts/rig yardstick lanternhouse CASE [--seed N]

It runs as root from the top of the repository, and each case takes one to four minutes on a yardstick
network of its own: 40 relays and 50 ms links. These figures are for release 0.1.0 (`d383c3b`), one case at a time on
12 cores of an AMD EPYC virtual machine (family 26). Other jobs had its other cores, at load averages of
21 to 44. Tor was not measured on these cases.

| Case | What is timed | Median | Worst |
|---|---|---|---|
| `upload` | 50 MiB on one stream, less one round trip (5 uploads) | 31.3 MB/s | 29.3 MB/s |
| | 1 MiB, from connected to answered (20) | 0.57 s | 0.58 s |
| `page` | A first visit for 30 KiB, then two rounds of six parallel streams of 100 KiB (40) | 1.85 s | 1.92 s |
| | The first round of six | 0.52 s | 0.54 s |
| `start` | A client with an empty state folder, until `ready` (10) | 0.61 s | 0.61 s |
| | Until its first answer | 1.56 s | 1.56 s |
| `dead` | `not_found`, for an address with no descriptor (50) | 0.20 s | 0.31 s |
| | `offline`, 35 s after the host stopped or was killed (20) | 0.81 s | 0.91 s |
| `rare` | A first visit when every node has been idle for three minutes, and a third of the relays' links are not open (12) | 1.05 s | 1.15 s |
| `again` | A return by the same identity, with its descriptor cached and no session (384) | 0.75 s | p99 0.76 s |
| | The same with [early data](../docs/protocol/early-data.md) | 0.60 s | p99 0.62 s |

Since 0.2.0, `not_found` takes [one round trip more](bugs/network/churn-not-found-goal.md), or about 0.26 s.
A host that has just stopped is `offline` after 9 s, in case another replaces it. One that was killed is so once its [leases](../docs/protocol/introduction.md#leases) end.

In `mixed` the links are uneven, and four relays have 12.5 MB/s while the rest have 0.6 MB/s. Every 5 s,
60 first visits start within a second, to 24 services chosen by Zipf 0.85. Values are for seeds 1 to 3.
No visit failed, and all 60 downloads of 4 MiB finished inside the limit of 60 s.

| `mixed` | p50, s | p99, s |
|---|---|---|
| First byte, with no other traffic | 1.32, 1.09, 0.87 | 2.13, 1.90, 1.38 |
| First byte, while downloads ask for 2.6 MB/s | 1.37, 1.13, 0.92 | 2.21, 1.85, 1.48 |
| Last byte of 512 KiB | 5.0, 4.9, 5.4 | 10.4, 7.6, 13.4 |
| Last byte of 4 MiB | 37, 32, 26 | 47, 40, 44 |

A download goes no faster than its share of the slowest of seven relays. With only four fast relays,
and ten pinned by each node, nearly every path has several slow ones. Visits are hardly held up,
because quiet circuits go first.

## Several hosts

    python3 -m bench.hosts

Real processes on one machine: 24 relays behind proxies that give each link a round trip of 50 ms, and one client. Each visit fetches 5 kB of its own, and every byte is checked, as is that no request
reached two backends. A *new* visitor has new SOCKS credentials, and so no descriptor or session. Times are to the last byte, and a visit with no fault takes 1.0 s.
Each cell has three runs, on six cores of an Intel Xeon that other work kept fully busy.

| Case | Figure | Runs | Goal |
|---|---|---|---|
| `stop`: SIGTERM and a new start, 20 times, with a standby | Visits that failed, of about 1,500 | 0, 0, 0 | 0 |
| | The slowest new visit, s | 1.67, 1.75, 2.71 | 3 |
| | The slowest returning one, s | 2.33, 2.48, 2.94 | 3 |
| `replace`: a lone host, 20 times | Visits that failed, of about 1,180 | 0, 0, 0 | 0 |
| | The slowest, s | 2.13, 2.39, 2.29 | |
| `dies`: the backend stops, the worst of 3 | Until the standby's first whole answer, s | 3.2, 3.5, 3.4 | 5 |
| `hangs`: with `--health`, the worst of 3 | Until the host is unhealthy, s | 5.8, 6.0, 7.0 | 10 |
| | Until the standby's first whole answer, s | 7.2, 7.4, 8.0 | 10 |
| `share`: two hosts, 416 new visitors | The larger share | 54%, 54%, 52% | 65% |
| `kill`, `freeze`, `cut`: one of three hosts, with 15 new visitors a second | Visits that failed, of the 300 that began in the next 20 s | 0 in all nine | 0 |
| | p99 if it is killed, s | 1.58, 1.44, 1.42 | 3 |
| | If it is frozen | 1.82, **3.18**, 1.79 | 3 |
| | If its links fall silent | 2.61, 1.93, 2.82 | 3 |
| `capacity`: each host held to 2% of a core | The most that one serves, visits a second | 14.6, 12.7, 14.1 | |
| | Eight, offered eight times that, as a share of it | **0.81**, 0.99, 0.86 | 0.85 |
| | Eight, offered twice as much, as a share of what they served before | 1.17, 1.13, 1.06 | 0.9 |
| | Of those not served then, the share that was told `busy` | **59%, 65%, 56%** | All |

Visits that begin in the first 1.5 s after a backend dies are refused, and those that reach a hung one wait for it. When a host is lost, 1 to 3 of the 15 visits under way had already reached it, and were reset.

`capacity` has eight clients and no delay, and stops each host with SIGSTOP whenever it has had its share. Each load lasts 20 s, of which the last 15 count. Those that were not told `busy` got SOCKS reply `01`,
since the clients were short of CPU too. In further runs (`journal/choosing-instances.md`), every visit that got past its own client was served or told `busy`. One of those, with `--share 0.01`, gave 0.91 and **0.86** for the two ratios.
