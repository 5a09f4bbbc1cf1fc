# An hour of churn

## The problem

A table that gains a few bytes for each visit passes every test, and kills a relay in a month.
LeakSanitizer does not see it, because the memory is still reachable. [The soak](../docs/soak.md) has the
load and the last result.

## Judging "level"

| Choice | Why |
|---|---|
| Anonymous resident memory | All resident memory includes the mapped program and descriptor store, which the kernel pages in and out |
| The medians of the middle and last thirds | The first third is caches filling. Medians are not moved by the burst at each rollover |
| Descriptors summed over all relays | One relay's share changes with each ring |
| Periods of a minute | Sixty rollovers in the hour, where the default would give none |
| Work that ends badly: missing addresses, dropped streams, killed hosts and relays | Those paths are the likeliest to forget something |
| 99% of the work must succeed | A network that does nothing is level too |

## What kept growing

| What | Then | Commit |
|---|---|---|
| A relay's memory of ephemeral keys climbed for two hours, towards 2.6 MiB of small nodes | A flat table of 683 KiB | 904e376 |
| A host's replay memories, one for each point, doubled as they grew | They grow by a quarter | bbc0cb5 |
| Growing them left holes in the heap: 16 to 20 bytes a visit in a model of 45 tables | Blocks of 512 bytes, and 14 in that model | 54b9427 |

Each is bounded, but an hour cannot tell a distant bound from none.

## What still rises

A host must remember each hello for as long as it accepts the key, so by design its memory grows for hours.
Both runs of an hour failed on that. Memory is in MiB, for each ten minutes; the slope is over the last forty.

| Commit | Host | Memory | Bytes a visit | Judged |
|---|---|---|---|---|
| b39b20b | Reloads | 4.28, 4.74, 4.96, 4.96, 5.15, 5.31 | 18 | Fails: up 0.33 |
| b39b20b | Does not | 2.22, 2.57, 2.71, 2.88, 2.98, 3.09 | 18 | Fails: up 0.28 |
| 8a6881d | Reloads | 4.63, 5.10, 5.08, 5.33, 5.55, 5.65 | 29 | Fails: up 0.41 |
| 8a6881d | Does not | 2.14, 2.41, 2.51, 2.60, 2.75, 2.85 | 16 | Passes |

So the blocks may have helped one host a little, and the other got worse. With one run of each we cannot say
whether that is the code, or bursts on a shared machine. A heap profile of the host that reloads is the next step.

A wrong guess: at 40 minutes the first record passed, and we reported no leak. The limit is an amount and the
thirds grow with the run, so a steady slope passes early and fails later. Read the slope, not the early verdict.

We did not raise the limit to fit the replay memories, since that would hide a real leak of the same size.

## Trying to reach the bound

`--services 1 --rate 200` puts 100 visits a second on one service's keys, so that they should be retired within
the hour. One such run at 8a6881d proved nothing. Other work starved its first ten minutes, in which 42,382
visits were turned away or failed; none of the later ones did. That burst left the hosts at 19.2 and 6.1 MiB, with free
heap that would hide slow growth. The first then stayed at 19.2, and the second at 6.1 for over half an hour
before it rose to 6.6. The judge failed it for that, for the failed work, and for one client's open files (80 to
89). It is worth repeating on a quiet machine.
