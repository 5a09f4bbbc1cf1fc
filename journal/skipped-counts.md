# A restarted host counts from a clock

## The problem

A host raises its count whenever one directory has held the last, so that hints stay fresh while an arc has no quorum. If it then dies, a seat or two may hold a revision that was never acknowledged.
Its next run may not hear those seats, and is acknowledged below that revision. A `fetch` then gave the dead run's descriptor for [up to 77 minutes](bugs/directory/known-a34.md#fetches), or [until the period's end](bugs/directory/restart-of-full-seats-loses-notices.md).
No reader can mend that, since it looks like an acknowledged revision that two liars hide. So the new run must pass it without having seen it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Skip a fixed number of counts | A second restart meets the same fault. And hosts find each other because their counts collide, so one would pass another unseen |
| Store each count before it is sent | A sync for each revision, and no help to a standby or after a lost disk |
| Never count past the last acknowledged, and replace twins | Seats of 0.5.0 refuse twins, so hints would go stale there |
| Publish as before, and then skip if a seat was silent | Most starts on a large network would publish twice, and most of all in an overload |
| Every count from a clock | No two hosts would ever collide, and every revision would tell its time |
| **A run's first count from a clock, with the skipped counts named in its Puts** | [Built](../docs/protocol/directory.md#skipped-counts) |

We had rejected skipping for passing other hosts unseen. Naming the counts cures that: a seat that holds one refuses the Put and shows it, and any two write quorums meet.
The clock ticks 14 times a second with the default period, and a host makes a revision only after an answer, so only a run that revised faster than that all its life could be ahead of it.

## What it costs

These are counted, and not measured.

- A small Put had five spare bytes in its cell, and the extension takes 19. So a run's Puts take two cells until the first is acknowledged, as tolled ones do.
- A visitor can tell from a large count that the host started, or took over, since that period's ring was announced. A secret offset for each service and period hides when, so services of one host do not show the same number.

## Limits

- It waits for `fixes2`, and for every seat of the arc to have it. Until then there are only notices.
- A run whose network time is behind that of the last run's start, as after a restart within about 8 s of that, or a quick one with the authorities down, may not pass it.
- A lone host that resumes its stored descriptor seals none until something changes. A fetch can meanwhile give a later one of the same instance.

## Tests

`SkippedCounts.*`, and `Simulation.KeepsThemOnceHostsSkipCounts`.
