# Floods, cuts, restarts and surges in 0.5.0

**The question.** Does a network that is restarted, flooded or nearly full keep serving, with true errors, and no worse than 0.4.1? Mostly. The misses are in bold.

## The simulation

These are of 35b04fb5, on seeds 811 to 813, which nothing was tuned on. A large scenario takes 4 to 9 CPU-minutes, and **we had the time for only two seeds of those,** and one of 0.4.1 and of the steady loads.
**They were not run again on the release,** which has later fixes for a false `busy`. `cut-3000-relays` and `steady192-warm-relay-cpu` are not here.

| Scenario | Served, % | Owed fetches failed | False errors | 0.4.1: served; false errors |
|---|---|---|---|---|
| `cut-small` | 100, 100, 100 | Has none | 0, 0, 0 |  |
| `cut-packets` | 100, 100 | 0, 0 | 0, 0 |  |
| `cut-relay-cpu` | 100, 98.90 | 0, 0 | 0, 0 |  |
| `cut-1000-relays` | 99.96, 99.96 | Has none | 0, 0 |  |
| `restart-small` | 100, 100, 100 | Has none | 0, 0, 0 |  |
| `restart-all-small` | 99.48, 99.35, 99.01 | Has none | 0, 0, 0 |  |
| `restart-packets` | 99.13, 98.74 | 0, 0 | 0, 0 |  |
| `restart-relays-packets` | 90.22, 90.13 | 0, 0 | 1 `busy`, 2 `busy` |  |
| `silent3-light` | 100, 100, 100 | Has none | 0, 0, 0 |  |
| `silent10-light` | 100, 99.98, 100 | Has none | 0, 0, 0 |  |
| `silent10-packets` | 99.99, 99.99 | 0, 0 | 0, 0 |  |
| `silent30-packets` | 97.88, 97.35 | 1, 1 | 11 `busy`, 1 `busy` |  |
| `flood-8-links` | 100, 100, 100 | Has none | 0, 0, 0 |  |
| `flood-100-links` | 92.03, 99.25, 97.49 | Has none | 0, 0, 0 |  |
| `flood-8-subnets` | 96.62, 95.49, 97.04 | Has none | 0, 0, 0 |  |
| `flood-400-links` | 95.17, 96.74, 96.58 | Has none | 0, 0, 0 |  |
| `surge-small` | 35.02, 33.57, 36.37 | Has none | 0, 0, 0 | 30.36, 31.40, 32.81; 0, 1 `busy`, 0 |
| `surge2-relay-cpu` | 78.40, 73.30 | 0, 0 | 3 `busy`, 1 `busy` | 75.18; 1 `busy` |
| `surge5-packets` | 44.03, 43.49 | 1, 0 | 0, 0 | 40.23; 0 |
| `surge5-then-idle-packets` | 21.69, 20.99 | Has none | 0, 3 `busy` | 19.50; 0 |
| `steady120-starting-relay-cpu` | 100 | 0 | 0 | 100; 0 |
| `steady180-packets` | 100 | 0 | 0 | 100; 0 |
| `steady220-relay-cpu` | 100 | 0 | 0 | 94.96; 0 |

| Left | Attempts | Limit |
|---|---|---|
| **Three owed fetches,** in `silent30-packets` and `surge5-packets` | [Two patches](bugs/network/owed-fetches-in-a-full-network.md), and [late answers](upkeep-that-yields.md#fetches). These three were not traced | With 30% silent, one client in 37 has no guard of a colour, so some seeds must fail |
| **22 false `busy`,** in four scenarios | [Verdicts](verdicts.md#false-busy), [bunched hellos](bugs/intro/bunched-hellos-called-busy.md), and since these runs [slow vanguards](bugs/intro/slow-vanguards-called-busy.md) | A host cannot tell a full network behind its guard from its own lack of room |

The surges serve more than 0.4.1 on every seed that both ran. The tail after `surge5-packets` is worse: its worst slice has a p99 of 2.0 s, against 1.7.

### `collapse-small` still serves 2.3% fewer

On seeds 811 to 822 it served 20,795 visits against 21,281, and fewer on nine. `surge-small` had been down too, and is now 7 to 15% up.

Half of the loss is 5 to 15 s after the cut, when 33% are served against 45%. In the cut's first 15 s, clients' dials take 1,050 packets in 10 s against 570, and hosts' stems and points 8,300 against 7,400.
So the likely cause is that origins now leave a late guard, which repairs sooner and all at once. That is by counts alone: we did not switch it off, and changed nothing.

Without refusals for lag it served 20,853, and `surge-small` 20,537 against 20,475. So those earn nothing here. They stay, since [a larger cut](cuts.md#what-keeps-one-machine-down) needed them.
Weighted lanes [seem to earn nothing either](upkeep-that-yields.md#which-mechanisms-earn-their-place), and stay because no real machines have run without them.

## The goals

| Goal | Seen | Attempts and limit |
|---|---|---|
| `restart-packets`: 99% from 15 s after the return | 99.9 and 99.8% in the slice from 15 s | |
| Its p99 of 2 s from 45 s | **2.5 s then, and under 2 only from 165 and 195 s** | [A rested client](stored-points.md#what-each-change-gains) has no stem for its first visit. Building one ahead was worse |
| Its false errors and failed fetches | None | |
| `cut-relay-cpu`: 98%, and 99.9% from 30 s after the return | 100 and 98.9%; all | |
| `flood-8-links`: 99.9%; a p50 of 1.2 s | All; 0.75 s | |
| `flood-100-links`: 95%, and 99% from 20 s | **92.0**, 99.2 and 97.5%; **98.5**, 100 and 99.5% | [Some 50 settings](fork-queue.md#from-there). The flood's first circuits fill the host's guard before any guard knows it for heavy |
| From eight subnets, 95%; from 400 links, 81% | 95.5 to 97.0%; 95.2 to 96.7% | |
| Junk: 1,800 core-hours | 2,070 once `steady` is required, by arithmetic. **64 until then** | [The toll](toll.md): hosts of 0.4.1 pay no more |

## `slow-guard` is the product's fault

A simulation of it with CPU to spare left 57% of the flood lost or silent, and real processes 51%. Tracing found [a false *unheard*](bugs/relay/backlog-called-unheard.md) and [an unfair turn](bugs/relay/ended-flood-goes-first.md).

| Eight cores, alternately | Honest visits served, % | Tries told unheard | Of the flood, lost or silent, % |
|---|---|---|---|
| 35b04fb5 | 90.7, 92.8, 96.2 | 1,584, 1,475, 3,293 | 51, 56, 66 |
| With both fixes | 99.9, 97.7, 98.1 | None | 21, 24, 24 |
| And `kMostSurcharge` at 0, once | 99.9 | None | 0.02, and 304 were late |

**It still fails.** The case wants every introduction of the flood served or told busy, and [guards now hold a flood back](fork-queue.md) before it reaches a point. Their backlog also slows honest visits for 20 s after it, so the last p95 is 2.3 to 3.4 times the first, where 1.15 is allowed.
With no surcharge the case still failed, and `flood-100-links` served 86 to 92% for 97 to 100. At a tenth of the surcharge that was 89 to 97%. So the surcharge stays.

## `pulses` is starved on eight cores

Its processes used 170 core-seconds besides the switch, where eight cores have 160 in the 20 s of the flood, and the switch was 5 ms late. With a fifth of the rate and a fifth of a core for the host it passed: every honest visit, with a p95 of 1.9 s, and a balanced ledger. That is one run.

## The fifth promise among stalling relays

[One seed of twelve](replies-among-slow-relays.md#the-limit) had a point's reply after 11.9 s. With a tenth of the relays stalling, 12 small seeds had none over 7.9 s. With a quarter, and a host that lacks room, one seed of six breaks it, and three of three if a stall lasts 4.85 s.

We did not trace those replies. But one crosses four relays, and each that is stopped holds it for a whole stall. No rule at the point bounds that, and it may not say busy before 5 s, since the host could still join. So we changed nothing, and it has an expected failure. A client ends the attempt at 9 s by its own clock.

## A host with 2,000 services

    sudo scripts/rig run start --set machines.host.services=2000 --set duration_s=80 --set 'faults=[{kind="kill",role="host",at_s=20,until_s=21}]'

The host, 40 relays and the switch shared four cores, and other work had the rest. The rig's hosts save no points, so this restart is a fresh start. These are the seconds until all were reachable.

| Build | The machine's load | First start | After the kill |
|---|---|---|---|
| 807072a3, the release | 34 to 53 | Over 10, and not recorded; 11.5; 12.1 | 16.2, 16.7, 14.8 |
| 35b04fb5 | 58 | 11.1 | 14.4 |
| 0.4.1 | 58; 34 | 13.3; over 19.8 | 22.4; 14.5 |
| The release, killed at 30 s. In the last three, compilers shared its cores | 77 to 117 | 15.9, 19.4, 16.4, 14.3 | **Over 29 in three,** and 15.1 |

**The goal of 10 s is missed.** Four cores [allow no less than 7 s](stored-points.md#what-each-change-gains). On a starved machine a restart can be far slower: one run had 496 services back after 29 s. That is not traced, and 0.4.1 was not run so.
