# Without `--health`, a hung backend stayed healthy

**Found by** a model's reading of the manual.

**How it showed.** A backend was frozen, and its kernel went on taking connections. Every visit hung beside an idle standby.

**Cause.** The host asked only whether something listened. A probe cannot be the default, since the protocol is unknown.

**Fix.** Every 5 s it asks the kernel how many callers wait at that port, and whether the backend holds any connection open.
If callers wait for a minute, with none accepted and no such connection, the backend is unwell: see `DeafListener`. A visitor who holds the only worker has such a connection, and a flood has its callers accepted.

**What failed.** At first a visitor could move a service, with [a half-closed connection](../backend/half-closed-visitor-makes-backend-deaf.md) or [another port](../backend/two-ports-pass-for-hung.md).

**Cost.** One more question to the kernel every 5 s for each backend. A server that accepts less than once a minute on purpose is now unwell.

**What still needs `--health`.** A backend that accepts and then hangs, as any does behind a proxy or `run --publish`. Without its protocol, that looks like one that has nothing to say.
So does one that hangs with a connection open, until that is reset, or while another backend of the host has a visitor. Unix sockets and other machines are not looked at.

**Tests.** `test_deaf_backends.py`, which failed without the fix, and `DeafListener.*`.
