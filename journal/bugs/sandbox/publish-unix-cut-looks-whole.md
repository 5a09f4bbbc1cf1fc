# A cut upload looked whole behind `run --publish …=unix:`

**Found by** the model tester who followed leads at the edge.

**How it showed.** A server that had ended its own direction read 50,000 bytes and a clean end when the host
was killed.

**Cause.** `run` tells a cut by the hang-up. Once its own direction is shut, the host's half-close is a
hang-up too.

**Fix.** The cut still cannot be signalled, so the default no longer allows the use: a host takes no `unix:`
backend [unless it is declared framed](../service/known-a21-unix-cut-looks-whole.md). The manual names this case. A TCP
`--publish` passes the reset.

**Still so.** With `framed`, that server reads a clean end as before, and only its own protocol can tell the cut. The README's limits say so.

**Considered, and wrong guesses.** Framing between host and `run` needs the host to know what its backend is.
Taking every such end for a cut would reset whole uploads.

**Cost.** As for a21.

**Test.** As for a21.
