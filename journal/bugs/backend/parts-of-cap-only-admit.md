# A service's part of a cap only admits visitors

**Found by** a model tester.

**How it showed.** Under 50 kB/s, 40 services each admitted a download, and a server that waits a minute cut 34 of them. With 600 services the host sent twice its cap. 0.5.0 admits 8, so this came with [the parts](cap-locks-out-ssh.md). And beside another service's 14 readers, a download got 11 kB/s of 200, where its part is 50.

**Cause.** `BandwidthCap::Part::has_room` admitted whenever the service's own clock was paid up, which an idle one's always is. Turns go by session, so the guide's "equal part of half the cap" was never so. No release had that sentence.

**Fix.** A service that is within its part has room only until a round takes 750 ms. The host's own clock thus bounds what all parts admit together. The guide now says that, and promises no rate.

The same 40 services, on real processes on a loaded machine, one run each:

| Longest round | Admitted | Each got | Cut by the server |
|---|---|---|---|
| No bound (the tester's run) | 40 | 0.65 kB/s | 34 |
| 1 s, our first guess | 16 | 1.9 kB/s | 16 |
| **750 ms** | 11 | 2.9 kB/s | 0 |
| 625 ms | 10 | 3.1 kB/s | 0 |

With 750 and 625 ms, five of five logins beside twenty readers succeeded, at 3 Mbit/s and at 50 kB/s. We took 750, since at the least cap one visitor's set-up alone can take a round from 500 to 620 ms.

**Cost.** Downloads from several services can together make all `busy`, as in 0.5.0. Not tried: turns by service, which would give each a rate.

**Test.** `CappedSession.ManyServicesTogetherAdmitNoMoreThanCanBeCarried` and `test_bandwidth_cap.py::test_many_services_admit_no_more_transfers_than_the_cap_carries` failed without the fix. The expected failure that asked for a service's rate went with the guide's sentence.
