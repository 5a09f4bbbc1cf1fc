# The baseline

`baseline` is commit `2a90dc9a7f7dd44168ce2207c2ef6ecc6e9591d1`. On a fresh clone of it,
`scripts/demo --once` fetched a page through 24 relay processes, and `scripts/test` gave 447 passed,
0 failed and 1 skipped. Later versions are measured against it, in `docs/performance.md`.

It is not a naive first draft. Stems, requests that ride in handshakes, credit on each hop, hedging
and resumed sessions were all built in from the start, because each shapes the messages and would
have been a rewrite later. So most of the gain over Tor is already in the baseline, and the
difference between it and later versions understates what those ideas are worth.
