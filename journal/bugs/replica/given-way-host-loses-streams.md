# A host that had given way lost its streams at the first broken path

**Found by** the model tester for streams.

**How it showed.** After a take-over, a stream on the first host was reset within a second of a pause or of a
guard's death.

**Cause.** The host dropped its points, so nothing could be resumed. The client sent its resume to the new
host, and took that one's "no such session" for a restart.

**Fix.** The host keeps its points until its last session ends. A client whose session has been sent Drain
resumes by the descriptor that it last met that host by, and ignores those of other hosts.

**Tried, or wrongly guessed.** Two rules were thought through and dropped. "Never abort while the old circuit
is open" delays every visitor after a power cut. "Distrust a successor of higher rank" would tie calls to a
frozen host that has been taken over.

**Cost.** If such a host is killed, its streams are reset when the 45 s for resuming are over, and not as soon
as its successor answers. A session older than the host's points needed [a second fix](old-stream-lost-after-take-over.md).

**Test.** `test_winding_down.py::test_a_host_that_has_given_way_keeps_its_streams_through_a_broken_path`.
