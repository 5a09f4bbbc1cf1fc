# After a backend's short pause, its host never caught up

**Found by** a model tester for the clients. 0.4.0 has it too.

**How it showed.** Python's `http.server`, whose backlog is 5, took 50 requests a second, and was paused once for 0.5 s. For as long as that load lasted, the median wait was then up to 15 s, and a quarter were told `busy`. The backend was mostly idle.

**Cause.** A host with a queue fills the backlog at once, and the kernel drops its next dial in silence. The host waited 250 ms for that dial, and 25 ms more. So its queue moved by one backlog in 275 ms, however quick the backend.

**Fix.** A dial is given two of the backend's last round trips and 10 ms, and the pause is 5 ms. That also covers containers, Unix sockets and a library's listener. The wait still doubles, for a backend that has stalled or moved away.
The tester's script now has all 3,000 served, at a median of 0.01 s.

**Not taken.** Asking the kernel whether the backlog is full, as `run --publish` does. It cannot see into a container, and under `SO_REUSEPORT` it names one listener of several, which may be the one that has hung.

**Cost.** A dial that jitter delays by over a round trip and 10 ms is made again. The backend's program never sees the first.

**Test.** `BackendTest.OneWithAShortBacklogThatKeepsAcceptingTakesAWholeQueue`. Without the fix, 50 dials get through before the rest are told busy.
