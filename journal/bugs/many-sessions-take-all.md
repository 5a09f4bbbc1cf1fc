# A visitor with a few sessions could keep others out

**How it showed.** Four sessions held all the streams of a host with 200 open files, and 130 that sent three bytes each held all of `share`'s connections.

**Fix.** A host gives its last tenth of files only to sessions with no other stream. `share` gives a newcomer the place of the oldest session that has asked for nothing.

**Considered.** A price in work on the last places. A stream is paid for once and held for ever, so the attacker buys places until the price is one that honest visitors cannot pay either.
A price needs eviction to go with it. Evicting the slowest transfer fails because progress shows only in steps of 256 KiB: a reader at 5 kB/s looks silent for 50 s, as does an
upload whose path is being replaced. That would hand an attacker a way to cut others' streams, where today it can only delay new ones.

**What stays.** A session for each of those files, or a transfer in each of `share`'s 128 sessions. Both are known issues.

**Test.** `test_fair_shares.py::test_a_visitor_with_many_sessions_cannot_make_a_service_busy` and `test_share.py::test_a_visitor_with_many_sessions_cannot_take_every_connection`.
