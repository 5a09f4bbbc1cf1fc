# One rig for real processes

## The problem

Seven harnesses started networks: the yardstick, the history lab, the outside check, the scale run, the flood's
spread, the overload benchmark and the tests' lab, which one benchmark borrowed. They had two delay emulators, two checkers of
the directory, three drivers for many machines and five formats of record, joined by `sys.path` edits in ten files. Each knew a few faults and a few
kinds of traffic, and none could be combined with another's. Worse, most delayed bytes in a proxy, where TCP sees
loopback: no slow start, no loss, no queue. And every figure was taken with BBR, this kernel's default, without saying so.

## What was built

A benchmark is now a scenario file, in the simulation's format. `rig/` plans who runs where, runs each machine's share, and writes one event
log. The report and the rules read only that log.

| Lines | Before (90543dc) | After |
|---|---|---|
| Our copy of the yardstick, with the adapter | 2,204 | 0 |
| Benchmarks on the yardstick, with the adapter after | 658 | 832 |
| The other drivers, their reports and rules | 6,089 | 5,520 |
| Scenario files | 0 | 827 |
| `switch` | 130 | 396 |
| `crowd` and `revisit` | 996 | 1,146 |
| `flood` | 522 | 526 |
| All | 10,599 | 9,247 |

That is less of a cut than we expected: without the yardstick's copy, the total grew by 8%. The same lines now also hold shaped
packets, a Tor set-up, a parser that refuses what it cannot honour, goals, void runs and a stricter checker. What did fall is the price
of the next benchmark. `quiet` and `lines`, which are new, are 19 and 40 lines of TOML.

## Shaping packets

| Option | Verdict |
|---|---|
| The yardstick's proxy | Cheap, but TCP meets nothing. It stays in the yardstick, which is not ours |
| netem | Not in this kernel |
| veth with htb and bfifo | Rates and queues, but no delay or loss, and it queues 64 KiB at a time unless told otherwise. The tests' home line began so, and moved to the switch |
| **TUN devices and a switch in user space** | Delay, rates, packet limits, loss, one-way cuts and exact counts in one place |

One connection through the switch, each once, at a load average of 120 on 32 cores:

| Asked for | Seen |
|---|---|
| A round trip of 50 ms | 49.9 ms at least, 50.5 at the median and 54.8 at most, of 60 |
| 10 Mbit/s | 9.66 of payload; headers explain 9.65 |
| 1,600 packets a second | 18.54 Mbit/s of payload, which is 1,600 full segments |
| 100 Mbit/s, 50 ms, 0.3% loss: cubic; BBR | **5.0; 93.2 Mbit/s** |
| No limit, one thread | 996 Mbit/s, and 97,000 packets a second |

The fourth row is why every report names its congestion control, and reads it back from the sockets. The kernel refuses
cubic as a namespace's default here, since that would add it to the whole machine's list for unprivileged users. We left that list alone.
A route's `congctl` holds only inside the namespace, for both ends, and a socket may still choose its own.

Heartbeats are UDP, and pass the limits uncounted. At 34 machines they would have been 8% of a limit of 1,600 packets.

## One process for all machines

The outside check had a Python process for each machine, and the storm one for all, since it aims at the seats that its
fetches have just named. We kept the second: a machine's share is a coroutine that enters its namespace with `setns`, and on a
real machine it is the only one. So aimed faults and Tor's founding need no channel between machines.

That has a price, and our first run paid it. At a load average of 66, the outside check's visits began up to 50 s late, and three rules
blamed the product. We guessed at Python's speed. A profile of 118 s showed otherwise: 23 s waiting for killed processes to
get a CPU to end on, and 36 s in `send`, `connect` and `close`, which probably handed the CPU to the daemon that it woke.

| Change | Why |
|---|---|
| The rig runs 15 steps of `nice` ahead of its nodes, and a process that it kills gets the same | The two waits above |
| Overdue requests start at once | One started in each turn of the loop, so a backlog never cleared |
| A peer's silence is counted in beats, not seconds | A stall of 2 s showed as seven cuts, and a cut excuses failures |
| The report gives the rig's, the switch's and the crowds' lag | So that a busy machine is not taken for a slow network |

We did not time these one by one, since the machine's load moved between 20 and 280 meanwhile. With all four, `promises:short` at about
0.4 of its traffic passed at a load of 38, with a lag of 110 ms. At 120 and over, nodes starve, and the rules about waits and floods fail.
If the one thread ever limits a scenario on a quiet machine, the machines with `daemons` can each get a process, as real ones have.

## One checker

The storm's checker was the stricter on time (1 s of doubt against 2, and exact cuts), so it stayed. The outside check's rules about the
directory went, but for three that the other lacked: twins among acknowledgements, `not_found` told to a visit, and `genuine`. What
the tests of both planted about the directory is still caught. The storm's rule about wrong bytes gave way to `whole_or_error`, which sees both ends.

## What changed in the benchmarks

| Benchmark | Change | So |
|---|---|---|
| All but the yardstick's | Packets, at an MTU of 1,500 with cubic | Figures do not compare with earlier ones unless `congestion=bbr` is set |
| `flood` | Crowds in place of the yardstick's load and backend, and of `revisit`. `fivefold` has a fixed rate, and fails if over a fifth is served | The backend's work is now on the host's core. Visitors' puzzles are no longer held to four CPUs |
| `churn` | After the wide loss, 2,000 random visits must succeed at the first try, where each service could try again | Stricter on each visit, but about one service in seven gets none |
| `promises` | `mixed` is always run, with fixed lengths; the flooded host has a machine | |
| `scale` | Four machines of witnesses, and no idle client's bytes | `quiet` measures those |
| `history record` | Gone: it watched daemons that it had not started | `rig machine` starts its own |

## First runs

| Run | Result |
|---|---|
| `calm`, 20 s, load 29 | p50 0.90 s, p99 0.99 s, 372 packets a visit |
| `quiet` less `quiet:idle`, 120 s | 195 segments with data for a visit at 90543dc, where an earlier count by other means gave 176. With hybrid keys and no forks, 216 |
| `lines`, 30 s, load 111 and 172 | Small visits' p50 was 1.8 s, and Tor's 5.0. No visit failed. The machine was too busy for these to count as a comparison |
| `promises`, whole, twice, at loads of up to 254 and 405 | Every fault happened and every rule was tested, and **neither run passed**. The rig was up to 4 and 10 s behind. Both broke the rules about waits, recovery and the flood's replies, and the second failed one owed fetch of 23,070. [Runs on real machines](outside-check.md#the-check-on-the-rig) did not repeat these |
| A host's guard held to 20 kB/s for 13 s, during a download | 21 of 83 visits were told `offline`, and 2 `busy` |
| Nine virtual machines of two cores, 50 ms apart, 110 s | One log from nine. It found a cut of 25 s as 25 s, and a power cut, which were made from outside. No promise was broken, but four crashes cost 1.5% of the visits |

That last run, like `promises:control` before it, caught clients dying of SIGSEGV. No run has since a use after free in
`Circuit::receive` was mended. It also showed that
summing a machine's devices would count a tunnelled packet several times, so the rig counts only the one that leads to its peers.
