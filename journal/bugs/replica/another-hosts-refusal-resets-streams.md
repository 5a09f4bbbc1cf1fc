# A standby's or a newcomer's refusal reset the streams of a live host

**Found by** the model testers for clients and for history, separately.

**How it showed.** A client's line was out for 3 to 15 s while its host began to drain and a standby or a plain newcomer took over. Or a host with a standby
was out of reach for 25 s. The streams were reset, though their host still had them.

**Cause.** The resume reached the other host, whose "no such session" was taken for a restart. [An earlier fix](take-over-in-client-outage.md) covered only
hosts of higher rank, and gave the session's own host one visit.

**Fix.** A refusal by a host with another `start` only sends calls to a new session. The old one is resumed at its own host until its 45 s are over.
It ends sooner only if the refuser ranks as a restart would and the own host's points say gone.

**What was not done.** Without that exception, every crash would leave its streams hanging for 45 s, which
`test_a_restart_resets_the_streams_of_a_host_that_was_once_frozen` forbids. It leaves [one case open](newcomer-looks-like-restart.md).

**Cost.** Seconds from the loss of a host to the reset of a stream, and that session's visits (introductions). One run each, on a busy machine:

| The host is | Before | After |
|---|---|---|
| Killed, and restarted | 0.4 s, 1 (4) | 0.3 s, 2 (7) |
| Frozen, and replaced by a newcomer | 4.7 s, 1 (13) | 31 s, 3 (57) |
| Killed, and replaced with `--take-over` | 10 s, 2 (22) | 45 s, 17 (97) |
| Killed, and replaced by a standby | 15 s, 2 (28) | 45 s, 17 (97) |
| Killed, and not replaced | 45 s, 16 (93) | The same |

**Test.** `test_winding_down.py::test_a_stream_outlives_a_refusal_by_a_host_of_lower_rank`.
