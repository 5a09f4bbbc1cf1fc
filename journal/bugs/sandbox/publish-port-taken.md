# Another user could take a published port

**Found by** the model tester who followed up leads at the edge.

**How it showed.** While a server behind `run --publish` reopened its listener, another user bound the outside
port and got its visitors. `run` then exited. A reading added that running out of files would free the port too.

**Cause.** `PublishedPort` closed its listener whenever it saw none inside, or could not look, and threw if it
could not listen again.

**Fix.** A `HeldPort` stops listening but stays bound, without `SO_REUSEADDR`. A Unix one leaves its file, and
renames a new socket over it. The socket that looks inside is opened once. A failure to listen again is logged
and retried.

**Considered, and wrong guesses.** A Unix socket that is bound and not listening looks live to a host, so that
one is closed. The port is free, as any is, while `run` is not running.

**Cost.** None.

**Test.** `test_local_users.py::test_no_other_user_can_take_a_published_port`.
