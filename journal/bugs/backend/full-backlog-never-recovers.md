# After a backend's short pause, its host never caught up

**Found by** a model tester for the clients. 0.4.0 has it too.

**How it showed.** Python's `http.server`, whose backlog is 5, took 50 requests a second, and was paused once for 0.5 s. For as long as that load lasted, the median wait was then up to 15 s, and a quarter were told `busy`. The backend was mostly idle.

**Cause.** A host with a queue fills the backlog at once, and the kernel drops its next dial in silence. The host waited 250 ms for that dial, and 25 ms more. So its queue moved by one backlog in 275 ms, however quick the backend.

**Fix.** A dial is given two of the backend's round trips and 10 ms, and the pause is 5 ms. That also covers containers, Unix sockets and a library's listener. The wait still doubles, for a backend that has stalled or moved away.
The tester's script now has all 3,000 served, at a median of 0.01 s.

**Not taken.** Asking the kernel whether the backlog is full, as `run --publish` does. It cannot see into a container, and under `SO_REUSEPORT` it names one listener of several, which may be the one that has hung.

**What failed.** Going by the last round trip alone. A second model tester showed that on a line with jitter, one quick dial made the next ones time out: 709 visits were served, for 1,165.
So for a distant backend it is the longest of late, which fades by a 64th with each dial. These are single runs of 90 s, of which the second fills the host's one dial a round trip.

| Delay each way; visits a second | Served before either change | Now |
|---|---|---|
| 1 to 40 ms; 28 | All 2,520, at a median of 0.6 s | All, at 1.2 s |
| 1 to 150 ms; 9 | All 810, at 7.9 s | 769, at 9.6 s |
| 0.2 ms, a backlog of 5 and a pause of 1 s; 50 | 4,128 of 4,500, at 14.9 s | All, at 0.01 s |

**Cost.** A dial that takes over twice as long as any of late is made again, and the backend may see the first as a connection that is reset with no byte. Whether the first two rows differ by more than chance is not known.

**Test.** `BackendTest.OneWithAShortBacklogThatKeepsAcceptingTakesAWholeQueue`. Without the fix, 50 dials get through before the rest are told busy. `DialPatience.*` has the jitter.
