# Our sockets, checked against the kernel's documentation

A model read the uses in `src/runtime/` beside sock_diag(7), tcp(7) and unix(7), and found no mismatch.

| Use | What the page says |
|---|---|
| A query for one socket sets no states, and no cookie | States are ignored there, and a cookie of all ones is ignored |
| `idiag_rqueue` is what is unread, and with `idiag_wqueue` a listener's backlog | The same |
| Timer 3 marks the stub of a closed socket | It is the timer of `TIME_WAIT` |
| `TCP_MAXSEG` bounds both directions | Only if set before the dial, as ours is |
| The keepalive's times are seconds | The same, and they need `SO_KEEPALIVE`, which we set |
| `TCP_CONGESTION` may be refused | To a user without privilege |
| A descriptor travels with one byte | A stream needs at least one |
| `SIOCOUTQ` is what is unacknowledged | "Unsent". The tests of delivery rest on our reading |

The notices of destroyed sockets, `TCP_NOTSENT_LOWAT` and `TCP_RTO_MAX_MS` were not on the pages that were read.
