# A health check cut downloads and uploads

**Found by** a model tester.

**How it showed.** With `--health` and a backend with one worker, a download of 90 MB that was read at 2 MB/s was reset. So was an upload that paused for 8 s, on a lone host.
By reading, so was a waiting request that used `Expect`, HTTP/2 or a head over 16 KiB.

**Cause.** After 3 s of silence the probe reset connections on which the backend seemed to wait for a visitor, to see whether that freed a worker. A full window passed for a visitor who did not read,
and a request that could not be followed for a stalled upload.

**Fix.** `BackendUse` no longer experiments on transfers. One that began after the last answered probe may hold the last worker, and so explains the silence. Once a probe has been answered beside it, it explains nothing.
Connections between requests are still closed, now cleanly, and also on a lone host: else one kept connection would keep `/healthz` at 200 for a hung backend.

**What is left.** A backend that hangs beside such a transfer looks like one whose only worker waits, until the transfer moves or ends. A time limit would have to cut the transfer, or let a visitor move the service.
So it is a known issue: `BackendUseTest.ATransferThatStandsStillCanHideAHang`.

Sending only new visits to the standby is no way out, since that is all that yielding ever does. Let a visitor send half a request, which a backend with one worker reads. Whether that worker now waits or is frozen,
every socket looks the same. The host must yield in one case and must not in the other, and the worker stirs only for a byte, an end or a reset on that very connection. Each of those spoils the transfer.

Nor can the host learn the number of workers, from how many stalled transfers a probe was once answered beside. Behind a proxy, a visitor can stall many on a path that is buffered, and then one on a path that is not.
That would move the service. The state of the backend's process shows only SIGSTOP, and not a deadlock.

0.5.0 had no new idea for this.

**Test.** `test_health.py::test_a_transfer_that_pauses_is_neither_cut_nor_a_failure`, `BackendUseTest.*` and `BackendUse/WaitingRequest.*`. The first takes over five cases that required such a transfer to be cut.
All five fail on 0.4.0.
