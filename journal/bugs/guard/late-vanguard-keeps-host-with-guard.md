# A late vanguard kept a host with a starved guard

**Found by** a model, as seed 4 of `starved-machines`, in a build whose timing had shifted.

**How it showed.** The most popular host had a late vanguard for 30 s, and kept it, since it asked for over a quarter of its weight. Then its guard was starved. It stayed for all 30 s, at a fifth of its earlier load, and over 1,500 visits were told `busy`.

**Cause.** A host leaves a guard only under a load that it has lately carried promptly. A late vanguard stopped it from learning that. And the first prompt answer after the lateness faded the old figure as if all that time had been prompt and idle.

**Fix.** What was carried is kept twice. A guard is judged by the spans in which the guards were prompt, and a vanguard by those in which all pins were. Lateness begins a new span.

**Test.** `StarvedGuard.IsLeftThoughAVanguardHasLongBeenLate`.
