# A relay with thousands of busy circuits

**Chosen:** only channels that have keys count against the memory for expanded keys, and a link finds a channel in an array before its map. No prefetching.

## The problem

A relay forwarded less than half as fast over 3,000 circuits as over 96. We blamed cache misses, and **that was mostly wrong**. The profile had `malloc` and `free` at 23%, and the setting of keys.
A sixteenth of the memory budget is for expanded keys, which is 4,096 channels. A circuit has two channels at a relay, and both counted, though only one has a layer.
Circuits take turns, so beyond 2,048 the one that had just been made to rest was always needed soon.

## What each change gained

`relay_bench cells`, in Gbit/s for one core of a busy Xeon. Over 96 circuits it did 6.0. These are single runs, each on top of the last:

| Change | Gbit/s |
|---|---|
| None | 2.3 |
| The array of channels, since walking the map's chains was 8%; and [GCM from AWS-LC](aws-lc.md) | 2.7 |
| **Channels without keys take no share** | 4.6 |

Whole runs differed by more than the rest could gain. So those were switched inside one run, every 100 ms, 25 times over:

| Tried, and not kept | Quartiles |
|---|---|
| Nothing | 3.8, 4.2, 4.5 |
| Prefetching the channels and circuits of a frame's 16 cells ([the patch](busy-relay-prefetch.patch), for e081dbea) | 4.0, 4.2, 4.4 |
| That, and the cipher's context, by a guess at the size of libgcrypt's private structure | 4.2, 4.5, 4.7 |
| Prefetching only that context, as each cell is taken up | 4.1, 4.3, 5.1 |
| Not reading the clock when a channel joins a lane | 4.1, 4.3, 4.7 |
| 2,048 spare cells in place of 512 | 3.8, 4.0, 4.4 |

In whole runs, against 4.6, huge pages gave 4.7, a deeper cache in `malloc` 4.6, and GCM in place of OCB 4.9.

**Half of the gain carried over** to an EPYC of family 25. Alone on it, release 0.3.0 did 3.3 to 3.7 and this one 4.9 to 5.3. We have not profiled it there.
Beside a host's benchmark they had done 2.9 to 3.6 and 3.5 to 4.1, from which we first concluded that the gain was lost.

## What limits it

On the Xeon the cipher is now 37%, the kernel 24%, `malloc` 10% and copying 5%. A cell passes the cipher three times, which with warm caches is 0.5 µs here, and the kernel takes 0.45.
Those alone allow 8.7 Gbit/s on this processor, so 8 would leave nothing for queues, credit or fairness.

Past 4,096 busy circuits the old slowdown returns, until the relay is given more `--memory`.

## Longer turns, tried for 0.5.0

On an EPYC with AVX-512, at 4.1 Gbit/s, the first touches of a channel, of its cipher and of libgcrypt's context took 10, 4 and 9%. So what looks like setting up the cipher for each cell is a cache miss.
We let a bulk channel on a quick link send up to eight cells in a row, to share those misses ([the trial](delayed-acknowledgements-trials.patch), in `link_send.cpp`). **It was slower:** 2.85, 2.74 and 2.76 against 4.24, 3.59 and 3.35, in turn on a very busy machine.
The builds differed by other commits too. Queues were deeper, `malloc` rose from 5 to 11%, and some circuits fell so far behind that they were still on GCM. The benchmark's senders queue only two cells, so it cannot show a gain from eight.
