# Steering a guard from outside

A model tester who wrote none of [the pins' health](pin-health.md) or [late signals](late-signals.md) tried to move a guard, to make an origin dial its second, or to learn which it has.
It ran 9007253c, in the simulation and on real processes of one machine, behind lines made of tun devices. The machine was busy with other work, so no time here is a measurement.

## By load

Four ways worked that the threat model denied. All had one cause: an origin looked only at the link that was late. [That account](bugs/guard/other-colours-load-moves-pins.md) has the fix.

| The far side | Real processes | Simulated | Without that load |
|---|---|---|---|
| Uploads 750 kB every 7 s to a host on 2 Mbit/s, and visits its other colour | 4 of 4 hosts left a guard | 10 of 10 with BBR, and 1 of 10 with cubic | 0 of 10, and 0 of 10 in one colour |
| Has a client upload as much, on 2 and 16 Mbit/s | 8 of 8 dialled, and 2 moved | 8 of 12 | 0 of 4 real ones |
| Downloads through the 10 Mbit/s guard of a host with two loops | 2 of 3 left it | | 0 of 3 with one loop |
| Downloads through a host's vanguards, and visits its other colour | | 5 of 6 left a vanguard | |

The first three lines had queues of 60, 60 and 300 ms. Our first guess, from reading, was the loops and the vanguards. The two worst came from drawing loads at random: the role, the line, its queue, the congestion control, the direction, the bursts and the colour.
Only 4 of 200 draws showed anything, and each of two of those then repeated on most seeds. The existing tests had missed them since they run cubic, download without a pause, and mostly use one colour.

After the first fix, 19 of 303 draws that favoured thin lines still caused a dial or a move. [What is left](bugs/guard/thin-line-that-drops-dials-standby.md) is open.
[The probes](steering-guards.patch) apply to 9007253c, and also make relays lie when `ALWAYS_LATE` is set.

With all the fixes, at fd19ea6f, none of 8 real clients, 4 hosts or 3 hosts with two loops moved under those loads. One of 4 clients with no such load dialled, on a starved machine.
Of 403 new draws, none left a guard, and three dialled, on uplinks of 1 Mbit/s or less. Two more had vanguards of 3 Mbit/s that weigh 100: a client left one under its own download (seed 5050), and a host left a point under uploads (5003). Neither was traced.

## By late signals

Nothing worked. Each simulated run had 191 visits.

| Beyond the pins | Runs | Guards dialled or left |
|---|---|---|
| Every relay signals at once, whenever it is asked; with half the visible relays frozen by turns, or none | 8 for each role | 0, and no visit failed |
| Half or all of the visible relays, or the far end, freeze for 2 s in every 4 | 9 for each role | 0 |
| All visible relays add 400 ms for 2 s in every 4 | 3 for each role | 0. One client left a vanguard, which was not traced |
| Real processes: a third of the relays run 0.4.1, the rest always signal, and two freeze at a time | 1, of 800 visits | 0, and no visit failed |

If every relay lies from the start, no stem is ever finished, but each could as well refuse.
No way was found to tell *which* guard an origin has from a signal. Only dials, moves and outcomes were watched, and not the times of cells.

## By late marks

[These](late-marks.md) came later, and were tried at ecdf329f on real processes. A host's guard shared one core with busy processes. After 30 to 90 s with no visitor, in which it was never marked, a visitor downloaded for 45 s.

| The guard's priority; busy processes | Runs in which the roster then named it |
|---|---|
| `nice` 19; 4 or 10 | 0 of 2 |
| `SCHED_IDLE`; 1 | 0 of 1 |
| `SCHED_IDLE`; 2 or 3 | **1 of 4** |

So load can cause a stall: we take it that a process which has used its share loses the core in the middle of a task. In every run the host found that guard silent for a moment, which moves the load away. [That entry](late-marks.md) has what became of it.

With one authority of four, half the relays, a host and a client on 0.4.1, two relays were marked and all followed. Each role restarted from a stored mark in both releases. The roster went on with one new authority dead, while marked relays changed their lines, died and returned.

## Three reports

| Report | Finding |
|---|---|
| A download on a real line of 400 kbit/s makes a client dial | Seldom. None of 34 did on a line that was always so thin. Two of 24 did when the line had just slowed, both with a round trip of 200 ms. Uploads do it more often |
| A client returns to a frozen second guard every 15 s | True in 4 runs of 4, while its first is passed over and the authorities have not marked the second down. [Fixed](bugs/guard/back-to-a-stalling-guard.md) |
| A constant delay becomes a guard's baseline | [True of a host](bugs/guard/lasting-delay-passes-for-distance.md). A client in the same two cases still left |

## New parts in pairs

These ran on real processes, with every byte checked at both ends. None lost or changed a byte, ended cleanly too soon, or reached a backend twice.

| Pair | What ran | Result |
|---|---|---|
| The window, and resumes | Five runs of 200 to 240 s: half-closes both ways, cancelled downloads, new addresses, sleep, changed lines, and killed or frozen guards, every 4 s. Two had one end on 0.4.1 | No stream was reset in 350 resumes and more. Eight of 1,100 connections got an error after 29 s of faults, six of them with 0.4.1 |
| A second guard, and sleep | A host and a client that had moved each slept five times | No link while asleep, no third guard, and all visits served |
| Stored points, and kills or a standby | 37 restarts across rollovers, with old files and take-overs | No old fetch, and never two hosts serving for long. 6 of 918 visits were reset, by their times at the kills |
| Late signals, and 0.4.1 | Half the relays on 0.4.1, and both releases at each end | 800 of 800 served |
| The toll, and a host of 0.4.1 | Seats that ask an effort of 13 | All six got in, in 0.4 to 8 s. Six of 0.5.0 took 0.1 to 7 s |
| The fork queue, and a bridge | A flood of 200 a second at relays of 1 MB/s | All served at 1.2 visits a second for each client. At 3.2, a sixth were `overloaded`, by the client's colour, with a bridge or without |
| An upgrade from 0.4.1 | 34 nodes in random order through the start of `steady`, in periods of a minute, with a private service, a standby and two that share. In a second run 14 stayed on 0.4.1 until after the start | 3,500 and 3,725 visits, all served. Revoked clients stayed out |

At 72038055 the upgrade ran once more, and the window's faults twice: under a host's cap, and with half the relays on 0.4.1. Nothing failed.

Not tried: a network that requires `steady`, and Windows.
