# The upgrade test failed when a host took over 7 s to stop and start

**Found by** a run of the whole suite under sanitizers on crowded cores.

**How it showed.** One visit of `test_every_node_is_upgraded_under_load_and_some_go_back` got SOCKS reply 04 while a host was stopped and started again.

**Cause.** The test asked for more than is promised. A stopping host gives a session up to 4 s for its request, and a visit waits 7 s for a host that has withdrawn. After a relay's restart, 5 stops of 24 took those 4 s, with 0.4.0 as now. That left 3 s for the rest, and there the exit and start alone took 1.7 s.

**Fix.** The test upgrades its hosts with `--replace`, as the guides do. It still allows no failed visit.
