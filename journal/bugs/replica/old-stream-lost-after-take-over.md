# A stream older than its host's points could not resume after a take-over

**Found by** the model that fixed [given-way-host-loses-streams](given-way-host-loses-streams.md), as what that
fix left.

**How it showed.** A stream was open. Its host replaced all its points, as it does within a day, or when a client is
revoked. Another host then took over. At the next broken path the stream hung, and was reset after 45 s.

**Cause.** The client knew only the points that it had met the host by, and the directories now held the successor's.

**Fix.** A host that stops serving sends each session its present points, in WayBack. Having the client look the descriptor up
when Drain comes would be too late: the successor has published by then.

**Cost.** The wire changes.

**Test.** `test_winding_down.py::test_a_stream_older_than_its_hosts_points_outlives_a_take_over_and_a_broken_path`.
