# After one pause of a distant backend, its host served under 7 visits a second

**Found by** a model tester. [Remembering the longest dial of late](full-backlog-never-recovers.md) brought it, so no release has it.

**How it showed.** A backend in a container had a backlog of 5, and was paused once for 6.8 s. At 7 visits a second, the median wait was 8.8 s a minute into the run, and rising. The backend was idle.

**Cause.** In the pause the wait for a dial grew past 1 s, so one worked only because TCP repeated it. That second passed for the round trip.
Each later dial that met a full backlog then waited for its repeat too, and renewed the mistake.

**Fix.** A dial counts as taking at most 50 ms more than the round trip that the kernel measured, which leaves a repeat out.
To ignore all dials of over 1 s would never learn a line that is that long. The tester's script now has a median under 0.01 s from 4 s after the pause, in four runs at 7 to 15 visits a second.

**Cost.** One more question to the kernel for each connection to a distant backend.

**What that broke.** A backend that is over 1 s away and has no TCP timestamps gives no measure. A model tester got `busy` for 25 visits of 30 there. Now the time taken counts from the second unmeasured dial in a row: `DialPatience.LearnsALineThatIsTooLongForTheKernelToMeasure`.

**Test.** `DialPatience.TakesNoRepeatedDialForALongLine`, which failed without the limit.
