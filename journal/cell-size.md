# How large a cell is

**Chosen:** 1 KiB. It was 1,024 bytes with the header when we compared sizes, and is now
[1,024 without](cpu.md#bulk).

## The problem

Every cell has one size, so that sizes say little. A large cell spreads its headers, tags and calls
to the cipher over more data. But most cells are nearly empty: a hop's handshake is under 200 bytes,
and an acknowledgement or a closing notice is a few. A cold visit sends about 150 cells to fetch
1 KiB, and volunteers pay for bytes.

## What was built

Three more sizes ran as the whole system, with windows and batches kept the same in bytes:
512 (`b57123b`), 2,048 (`3467a99`) and 4,096 (`96c948b`). At 512 nothing had to change to fit, since
every message can span cells. A descriptor then takes three.

The four builds ran at the same time on one 32-core machine whose load average was 45 to 190, so
compare CPU figures along a row, and not with other pages. Each entry is three runs of `bench/costs`.
`mixed` is 25 small visits, 5 pages of 100 KiB and one download of 4 MiB a second, over uneven links
(seeds 1 to 3), with a tenth of the relays at 40 MB/s and the rest at 0.5 to 4.

| | 512 | **1,024** | 2,048 | 4,096 |
|---|---|---|---|---|
| Data in a cell | 76% | 88% | 94% | 97% |
| Bulk: relays' CPU, s for a GB | 15.6, 14.0, 14.4 | 11.3, 10.8, 9.6 | 10.5, 10.2, 8.4 | 8.8, 9.9, 8.2 |
| Bulk: host's CPU, s for a GB | 4.8, 4.3, 4.3 | 3.4, 3.2, 2.9 | 3.0, 3.0, 2.6 | 2.6, 2.9, 2.5 |
| Cold visit: kB on loopback | 106, 106, 91 | 169, 169, 154 | 311, 308, 260 | 692, 690, 577 |
| Cold visit: CPU, ms | 19.3, 18.0, 12.5 | 19.5, 18.5, 14.4 | 19.6, 17.9, 13.5 | 21.2, 19.5, 13.8 |
| Mixed: MB on loopback | 1774, 1774, 1784 | 1681, 1700, 1721 | 1822, 1880, 1911 | 2487, 2506, 2606 |
| Mixed: small visit, p50 s | 2.15, 1.61, 1.17 | 1.97, 1.57, 1.18 | 1.96, 1.56, 1.14 | 2.14, 1.64, 1.24 |
| Mixed: small visit, p99 s | 3.5, 2.3, 1.8 | 3.4, 2.3, 1.8 | 3.4, 2.4, 1.8 | 4.4, 2.3, 3.4 |
| Mixed: download, p50 s | 9.3, 5.8, 6.6 | 7.9, 7.9, 7.4 | 6.5, 8.8, 6.7 | 11.6, 10.4, 6.8 |

No visit failed. Loopback counts each link twice in `mixed`, because of the delay proxy. The bulk
runs fetched 150 MiB six times, and the machine was too busy for their speeds to mean anything. Waits
include queueing for the CPU. An earlier set of mixed runs gave the same order for bytes, and also
had 4,096 last in waits; in that set 2,048 was slower than 1,024 too.

## Why

We expected large cells to make bulk much cheaper. Doubling saves about a tenth, because links
already seal and write in batches, and over two fifths of the time is the kernel's, by the byte.
For that, 2,048 nearly doubles a visit's bytes, and adds a tenth to those of mixed traffic. Bandwidth is
what volunteers are short of. At 4,096 even the downloads were slower in five runs of six, which we put
down to visits' padding filling the slow relays.

512 takes over a third off a visit's bytes, and adds as much to bulk's CPU. On mixed traffic its waits cannot be told
from those of 1,024, which put the fewest bytes on the wire. A network with hardly any bulk would do
better at 512.

## What sizes reveal

A watcher counts cells, so learns each message's length to within one. At 512 a descriptor takes
more cells than "not found" does, and a relay on the stem could tell the two apart. At 1,024 each of
those is one cell, as are a handshake, an introduction and a short HTTP request. Larger cells would
round pages more coarsely, but a page is tens of cells at any of these sizes, so we do not count on
that against fingerprinting. None of this was tested with a classifier.
