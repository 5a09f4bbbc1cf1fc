# A visitor with a few sessions could keep others out

**How it showed.** Four sessions held all the streams of a host with 200 open files, and 130 that sent three bytes each held all of `share`'s connections.

**Fix.** A host gives its last tenth of files only to sessions with no other stream. `share` gives a newcomer the place of the oldest session that has asked for nothing.

**Considered.** A price in work on the last places. A stream is paid for once and held for ever, so the attacker buys places until the price is one that honest visitors cannot pay either.
A price needs eviction to go with it. Evicting the slowest transfer fails because progress shows only in steps of 256 KiB: a reader at 5 kB/s looks silent for 50 s, as does an
upload whose path is being replaced. That would hand an attacker a way to cut others' streams, where today it can only delay new ones.

**Tried: no limit of `share`'s own.** With the limit raised from 128 sessions to the host's 65,536, one ordinary client opened 320 sessions a second. All ran on three cores, with 20,000 open files.

| Each session holds | Sessions | After | The host's memory, from 13 MB |
|---|---|---|---|
| An upload that stands still | 4,500 | 14 s | 1.3 GB. At 4,996 its files were gone, and an honest upload got no answer in 20 s |
| The same, with 16,000 empty headers | 300 | 5 s | 450 MB |
| A paused download | 500 | 6 s | 300 MB |

That buys seconds, and turns a 503 into the loss of a laptop's memory, so it was not kept. A server with no thread or buffer for a waiting stream was not built. At that pace it would be full within four minutes.

**No cure exists without telling visitors apart.** Take a host with room for N streams, and N sessions that each begin a download and pause. They may be N honest readers, who may pause for any time, so none may be reset.
Each needs its place: a backend's connection cannot be closed and taken up again. So the next visitor is refused. One visitor with N sessions sends the very same bytes, since nothing may link sessions, and gets the same result.
A price at the door is paid once, and only delays that. A running price must reset whoever does not pay, which a richer visitor can then bring about. A private service does tell visitors apart, and can revoke one.

Keeping half of the files for first streams, and not a tenth, was considered for 0.5.0. Under the package's limit it would raise the 52,000 sessions to the 65,536 that a host has at most, and halve what one busy visitor can use.

**What stays.** A session for each of those files, or a transfer in each of `share`'s 128 sessions. Both are known issues.

**Test.** `test_fair_shares.py::test_a_visitor_with_many_sessions_cannot_make_a_service_busy` and `test_share.py::test_a_visitor_with_many_sessions_cannot_take_every_connection`.
