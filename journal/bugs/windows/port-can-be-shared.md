# On Windows, a port can be shared

**Found by** a model tester.

**How it showed.** By reading Microsoft's tables, and not by a run. Another user may listen on the wildcard beside the proxy's or a door's port, and so get the requests that are sent as the client stops, with their addresses. A `--forward` onto the port of the user's own wildcard server starts with no error, and takes its local callers.

**Cause, as read.** Windows lets a wildcard and a single address share a port, even with `SO_EXCLUSIVEADDRUSE` on the single one.

**Open.** No attempt has been made yet.

**Test.** None: wine does not have these rules.
