# A broken path during a take-over resets streams that are older than their host's points

**Found by** the model tester for clients. **Open.**

**How it shows.** A host renews its points, as after a `revoke`. Later another takes over, and a client's path breaks before WayBack has come.
Its streams are reset after 45 s, though the first host still has them.

**Cause.** The client knows only the points by which it last met its host. The descriptor that listed the new ones has been outbid, and a host tells its sessions
of its points only once it stops serving.

**Not fixed.** A host would have to tell every session of each new point. WayBack cannot carry that, since a client that holds one resumes by nothing else, so it needs a new frame.

**Test.** `test_winding_down.py::test_a_stream_older_than_its_hosts_points_outlives_an_untold_take_over`, expected to fail.
