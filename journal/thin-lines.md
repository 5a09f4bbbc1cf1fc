# A live host on a thin line was called offline

The host ran in its own network namespace, behind a router that held both directions to a rate, with a
queue of 200 ms or 1 s. One client downloaded without end, and another made 20 first visits, one a second.
There was no other delay, TCP was BBR, and the machine's load average was 25 to 130 on 32 cores. Each cell is
one run, as served / `busy` / other, and each row adds to the one above.

| | 512 kbit/s, one download, 200 ms | 1 s | 5 Mbit/s, 50 downloads, 200 ms | 1 s |
|---|---|---|---|---|
| The links of 0.1.0 | 1 / 13 / 6 | 0 / 18 / 2 | 0 / 0 / 20 | 0 / 6 / 14 |
| Writes sized to the line | 0 / 0 / 20 | 1 / 10 / 9 | 3 / 6 / 11 | 0 / 0 / 20 |
| A bulk channel stays bulk until it is empty | 10 / 10 / 0, and 0 / 0 / 20 | 1 / 11 / 8, and 7 / 6 / 7 | 20 / 0 / 0 | 20 / 0 / 0 |
| In its place: 32 cells without emptying make it bulk | 6 / 14 / 0 | 9 / 10 / 1 | 20 / 0 / 0 | 20 / 0 / 0 |
| A point calls a late host busy | 9 / 10 / 1 | 1 / 19 / 0 | 20 / 0 / 0 | 20 / 0 / 0 |
| All, on a later commit | 20 / 0 / 0 | 20 / 0 / 0 | 20 / 0 / 0 | 20 / 0 / 0 |
| The same, with uploads | 20 / 0 / 0 | 20 / 0 / 0 | 18 / 2 / 0 | 20 / 0 / 0 |

The limit came after the links were open in the first two rows and the third row's first runs, and before
in the rest.
 We did not find why the later commit serves so many more at 512 kbit/s. It has new rules for
guards and vanguards, and for mending sessions.

We first blamed the socket: a link wrote 256 cells at once, and the kernel kept 128 KiB more, which is
6 s at 512 kbit/s. Sizing both to 50 ms of the measured rate left under 9 kB unsent, and by itself
made things no better.

The larger cause was the order of sending. A channel was quiet while it kept under 100 cells a second, and
a quiet channel whose cells had waited kept its turn. A thin line holds every download under that rate. So
fifty downloads took turns of 32 cells, 2.6 s a round, and a single one kept its turn for ever. The third
row mends only the first of those, since a lone download might never become bulk at all.

With those fixed, answers can still be late, from loss or a deep modem. A point took 3 s of silence for
death even from a host that had just answered after 2 s. It now remembers that for 10 s, says busy and
`crowded`, and ends the registration at 6 s as before. The price is that a slow host which then dies is called
busy for up to 6 s.

The fifth row's one failure was a reset after success. We read it as the host forgetting a session whose client
it had not heard in 15 s, while that client was asking to resume. Such a hello now restarts the wait.

## What is left

At 512 kbit/s, one visit a second takes two thirds of the line or more, and the download falls to 100 to
170 kbit/s. In the third row visitors made 17 to 25 attempts a visit, since their own links had no
delay. Nothing here limits that. A line whose queue passes 6 s still loses its points.

Bulk on fast links was not timed again, since the machine was too loaded. A busy link reaches the old batch of 256 cells
within about twenty writes.
