# Open: a stream older than its host's points cannot resume after a take-over

**Found by** the model that fixed [given-way-host-loses-streams](given-way-host-loses-streams.md), as what that
fix leaves.

**How it shows.** A stream is open. Its host replaces all its points, as it does within a day, or when a client is
revoked. Another host then takes over. At the next broken path the stream hangs, and is reset after 45 s.

**Cause.** The client knows only the points that it met the host by, and the directories now hold the successor's.

**A fix that is left to try.** The host could send its present points with Drain, which changes the wire. Having
the client look the descriptor up when Drain comes is too late: the successor has published by then.

**Test.** `test_winding_down.py::test_a_stream_older_than_its_hosts_points_outlives_a_take_over_and_a_broken_path`,
which is expected to fail.
