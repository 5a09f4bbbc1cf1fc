# The baseline

`baseline` is commit `2a90dc9a7f7dd44168ce2207c2ef6ecc6e9591d1`. On a fresh clone of it,
`scripts/demo --once` fetched a page through 24 relay processes, and `scripts/test` gave 447 passed,
0 failed and 1 skipped. Later versions are measured against it, in `docs/performance.md`.

It is not a naive first draft. Stems, requests that ride in handshakes, credit on each hop, hedging
and resumed sessions were all built in from the start, because each shapes the messages and would
have been a rewrite later. So most of the gain over Tor is already in the baseline, and the
difference between it and later versions understates what those ideas are worth.

## An earlier comparison

The runs in `docs/performance.md` were disturbed by other tenants. These, by the same method, are steadier. "Now" is `8a6881d`.

| Line | Tor | `baseline` | Now | Ratio | Goal | Result |
|---|---|---|---|---|---|---|
| Cold first byte, p50, s | 1.915, 1.914, 1.915 | 0.939, 0.939, 0.941 | 0.936, 0.936, 0.937 | 0.489 | 0.5 | Met |
| Cold first byte, p99, s | 2.26, 2.27, 2.27 | 0.95, 0.97, 0.96 | 0.94, 0.94, 0.94 | 0.414 | 0.5 | Met |
| Return, p50, s | 1.498, 1.496, 1.497 | 0.938, 0.938, 0.938 | 0.935, 0.935, 0.935 | 0.625 | 0.5 | **Missed** |
| Reuse, p50, s | 0.709, 0.707, 0.708 | 0.353, 0.354, 0.353 | 0.353, 0.353, 0.353 | 0.499 | 0.55 | Met |
| Cold on uneven links, p99, s | 4.27, 4.21, 3.63 | 2.05, 1.90, 1.66 | 1.36, 1.64, 1.46 | 0.347 | 0.4 | Met; the third run alone is 0.402 |
| Cold with `--optimistic`, p50, s | 1.567, 1.568, 1.570 | 0.939, 0.939, 0.940 | 0.785, 0.785, 0.785 | 0.501 | 0.5 | **Missed**, by 1 ms |
| CPU of all nodes for a cold visit, ms | 35.1, 35.3, 37.6 | 14.6, 15.3, 15.9 | 11.2, 11.2, 11.9 | 0.316 | 0.2 | **Missed** |
| One stream, no delay, MB/s | 4.8, 5.0, 5.7 | 265, 230, 225 | 349, 356, 368 | 71 | 300 MB/s | Met |
| Relays' CPU for a GB, s | 80.8, 76.2, 77.5 | 15.1, 15.9, 15.6 | 9.1, 9.9, 9.6 | 0.123 | 0.15 | Met |
| 1 MiB at 50 ms, with the rendezvous, p50, s | 3.54, 3.48, 3.53 | 1.15, 1.15, 1.15 | 1.15, 1.15, 1.15 | 0.325 | 0.4 | Met |
| One stream at 50 ms, download, MB/s | 1.03, 1.01, 1.02 | 32.0, 31.6, 31.6 | 30.5, 30.3, 30.6 | 30 | 20 MB/s | Met |
| Host start to first visit, s | 6.76, 7.27, 7.09 | 2.01, 2.01, 2.01 | 2.01, 2.01, 2.01 | 0.283 | 0.5 | Met |

| Line | Tor | `baseline` | Now | Ratio | Result |
|---|---|---|---|---|---|
| `crash`, return: p99, s | 3.61, 7.17, 5.02 | 1.04, 1.04, 1.04 | 0.94, 1.04, 0.96 | 0.191 | Met |
| `crash`, reuse: p99, s | ∞, 5.76, 4.87 | 1.25, 1.25, 0.94 | 0.94, 1.25, 0.94 | 0.163 | Met |
| `crash`: failed visits of 720 | 8, 2, 2 | 0, 0, 0 | 0, 0, 0 | | Met |
| `crash`: whole downloads of 60 | 29, 37, 32 | 60, 60, 60 | 60, 60, 60 | | Met |
| `freeze`, return: p99, s | ∞, ∞, ∞ | 1.95, 2.57, 2.14 | 1.84, 2.37, 2.32 | 0 | Met |
| `freeze`, reuse: p99, s | ∞, ∞, ∞ | 2.45, 2.22, 2.23 | 2.10, 2.17, 2.10 | 0 | Met |
| `freeze`: failed visits of 720 | 235, 253, 228 | 0, 0, 0 | 0, 0, 0 | | Met |
| `freeze`: whole downloads of 60 | 36, 31, 19 | 60, 60, 60 | 60, 60, 60 | | Met |

At that commit 11 of 180 downloads of 4 MiB in the `mixed` case were unfinished after 60 s, on a much busier machine.
At `d383c3b` none of 60 was.
