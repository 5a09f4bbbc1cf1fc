# An upload starved its session's download

**Found by** a model tester. The fix of [many transfers on a thin line](../client/many-transfers-on-a-thin-line.md) brought it, so no release has it.

**How it showed.** A download all but stopped while an upload on the same session filled the uplink.

**Cause.** No acknowledgement was queued behind a cell that had waited 100 ms, and an upload's cells always had. A session on two circuits needs them, since a record does not say which circuit brought what.

**Fix.** One is kept back only straight after another.

**Test.** `ManyTransfers.AnUploadDoesNotStarveItsSessionsDownload`. In 40 simulated seconds, four seeds download 2.2 to 8.6 MB, and 0.3 MB each with the fix undone. The downlink has room for 20 MB.
