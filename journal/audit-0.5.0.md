# What became of 0.4.1's losses and wrong answers

**The question.** Is each known bug that loses data, resets a stream whose ends are well, or gives a false answer fixed? If not, was a cure tried, or is there an argument that none can work?
A model developer read each account, and a model tester ran the scripts. *Argued* rests on reasoning alone. *Weighed* is weaker: a cure might work, and was judged too costly on paper.

## The five mechanisms

| Mechanism | In its place | Lines at 2cc9557f | Now | Files counted |
|---|---|---|---|---|
| A lapsed lease ended a stream | [A held stream keeps its bytes](bugs/acl/lapsed-lease-drops-last-bytes.md) | With the readers | | |
| Intent from files and clocks | [Only `revoke` travels](only-revoke-travels.md) | 1,600 | 1,739 | The lists, the record, revocations, their stored forms, and `membership_clients.cpp` |
| One dial for each round trip | [A window](dial-window.md) | 703 | 832 | `backend`, `dial_patience`, `dial_window`, `loop_commons` |
| Timers on readers | [A reset takes its turn](resets-behind-bytes.md) | 1,025 | 1,133 | `splice`, `stream`, its states, the pipes and the gate |
| The key watch's list | [A proof in the session](key-proofs.md) | 225 | 340 | `key_watch`, `key_proof`, `proof_keys` |

**All four were meant to shrink, and all grew,** by 491 lines together. These are whole files, with their headers and comments. We read them again for what could go.

- The record's stored forms must read 0.4.1's, and each `revoke` must also write the entry that 0.4.1 heeds. The key watch keeps its list until `steady` is required. Those can go in the next release, and would not close either gap.
- The window does three things that one dial did not: it grows, it shares among sessions, and it spreads dials over a round trip. Each has a test.
- A visitor's direction had had no handling of a slow reader at all.
- 33 of the lines came with `SharedRecord`, by which `replica` no longer uses `acl`.

## The other bugs that were listed

| Bug | Outcome |
|---|---|
| A relay's death reset a thin host's streams | [Fixed](resumes-first.md). It left two cases, now among the known issues |
| Half an upload "may have arrived" | [Fixed](bugs/proxy/lost-post-looks-unsent.md) |
| Python's TLS close cut an upload | [Fixed](bugs/capi/python-tls-upload-loses-its-end.md) |
| `run` exited 0 after a corked write | [Fixed](bugs/sandbox/run-exits-0-after-known-loss.md) |
| A private forward loses a short message | Open: [tried](bugs/door/forward-drops-owner-unless-root.md) |
| A distant backlog reset visitors | [Fixed](bugs/backend/distant-backlog-resets.md) for a backlog of 5. **Smaller ones are [worse than in 0.4.1](dial-window.md#what-it-costs)** |
| `run --publish` cut a steady reader | [Fixed](bugs/sandbox/publish-cuts-steady-reader.md) while a client runs. The rest was weighed |
| Copied keys hid their host; a restored host forgot its standby | [Fixed](bugs/acl/restored-host-forgets-its-standby.md), but for a host that is never heard of: [argued](bugs/acl/copied-keys-hide-their-host.md) |
| Later keys revived a lifted revocation | [Fixed](bugs/acl/supersede-revives-lifted-revocation.md) |
| A failed restart resets streams | Open once it has published: [weighed](bugs/daemon/failed-restart-resets-streams.md) |
| Two hosts both served | [Fixed](bugs/replica/two-hosts-both-serve.md), but for while one finds the other silent |
| The soak failed | [It passes](soak.md) on cores of its own, at cc519e25 |
| A standby takes over from a slowed host | Open: [weighed](bugs/replica/slowed-host-passes-for-frozen.md). No visit fails |
| An expected failure passed twice | [A race in the test](bugs/sandbox/run-fails-after-read-and-reset.md), mended |
| systemd's `KillMode`, its limit on a stop, and `MAINPID` | [Fixed](bugs/daemon/unit-cuts-drain-short.md). No test runs under systemd |
| HTTP's framing, version and `Max-Forwards`; SOCKS's `08` | [Fixed](bugs/drop/http-against-specification.md#in-050) |
| A transport's options, and `=` in them | [Fixed](bugs/access/transport-against-specification.md) |
| The store's check | [Fixed](bugs/linux/store-check-unbounded.md) |
| A time-out was called `busy` | [Fixed](bugs/client/time-out-was-called-busy.md) |

## The known issues of these kinds

| Issue | Kind | Account |
|---|---|---|
| A forward's short message | Loss | [Tried](bugs/door/forward-drops-owner-unless-root.md) |
| lftp keeps an old or cut copy | Old data | Weighed, for a [cut copy](bugs/drop/mirror-keeps-short-copy-of-same-date.md) and for [`--ignore-time`](bugs/drop/mirror-keeps-old-file.md) |
| A fetch gives a revision that was never acknowledged | Old data | [Tried](bugs/directory/known-a34.md#fetches), and [again](bugs/directory/restart-of-full-seats-loses-notices.md) |
| An ended published server's answer, with no client | Loss | [Weighed](bugs/sandbox/publish-cuts-steady-reader.md), and one cure measured. The visitor gets a reset |
| A private host with no quorum and a silent sibling | Reset | [Argued](bugs/directory/private-stalls-without-authorities.md): it could serve a revoked client |
| A `restart` that fails late | Reset | [Weighed](bugs/daemon/failed-restart-resets-streams.md) |
| A request that left for a host which has gone | Reset | Argued, [after a loss of power](delay-window.md#a-request-with-its-open) and [on a broken path](bugs/client/offline-beside-live-instance.md): it may have arrived |
| A rollover before `steady` | Reset | [Fixed](key-proofs.md) once both ends have 0.5.0 |
| A backlog under 5 | Reset | [Tried](dial-window.md#what-was-tried) |
| A guard of 60 kB/s | Reset, false error | [Tried](bugs/guard/flapping-slow-guard.md) |
| A last guard that stalls | Reset | [Weighed](bugs/session/last-guard-too-slow-to-resume.md) |
| A resume behind a flood, or on a thin line | Reset | [Tried](resumes-first.md), and [again](bugs/client/resumes-wait-for-the-solver.md) |
| `--health` misses a hang; a held backend passes for hung | False status | [Argued](bugs/backend/health-cuts-transfers.md); [tried](bugs/backend/two-ports-pass-for-hung.md) |
| `reachable` behind frozen circuits, or in a split | False status | [Weighed](bugs/intro/frozen-third-hops.md); [argued](bugs/directory/split-add-not-found.md) |
| `not_found` before a first descriptor | False error | [Argued](bugs/directory/slow-start-false-errors.md) |
| `timeout` or `no_quorum` in a congested network | False error | [Tried](bugs/network/hedges-tip-a-full-network.md) |
| `timeout` for a host that returns after 8 s | False error | [Argued](bugs/client/short-absence-fails-visits.md) |
| `busy` behind a congested guard, a stalled point or slow vanguards | False error | [Mostly fixed](bugs/intro/slow-vanguards-called-busy.md). [The rest](bugs/intro/bunched-hellos-called-busy.md) was weighed |
| `busy` from a distant backend | False error | [Tried](dial-window.md#what-was-tried) |
| `overloaded` for others' delay, or a longer route | False error | Tried, for [the one](bugs/guard/surge-passes-guards.md) and [the other](bugs/link/longer-line-taken-for-a-queue.md) |
| `overloaded` on very long links | False error | **[Not traced](bugs/network/long-links-fail-visits.md), and no cure was tried** |
| An early visit in a restart, before `steady` | Failure | [Fixed](bugs/replica/early-visit-fails-in-restart.md) once both ends have 0.5.0 |
| `run` exits 1 though all arrived | False error | Argued, for [a reset](bugs/sandbox/run-fails-after-read-and-reset.md) and [a retry](bugs/sandbox/run-fails-after-retry.md) |
| Python's `Node.close` gives False | False error | [Argued](bugs/capi/python-tls-upload-loses-its-end.md) |
| `dash` exits 2 | False status | [Argued](bugs/sandbox/run-shell-loses-terminal.md) |
| A vanished reader, before Linux 6.15 | Late reset | [Tried](bugs/session/paused-peer-vanishes.md) |

Those that need an overload or an attacker, and lose nothing, are not in this table.

## Faults that only an account named

We searched the accounts that were written or changed since 0.4.1 for what each leaves. These were not among the known issues, and now are. None has a test.

| Fault | Why it stays |
|---|---|
| [A flood can keep a resume out, and a thin host that loses its guard can lose a stream](resumes-first.md#left) | A point must not be able to tell a resume from a new visit. The second was 1 stream on 1 seed of 64, and is not traced |
| [`revoke` waits for a replacement that was killed](bugs/acl/revoke-waits-for-killed-replacement.md) | Until it has knocked, it looks like a clone that may still serve |
| [A host that was off across a rollover says that it is not published](bugs/daemon/replace-fails-without-authorities.md) | With no authority it has only its own clock's word for the period |
| [A name's first visit can take over 30 s to fail](bugs/client/check-blames-daemon-for-hung-list.md) | It waits for its list, and then visits |
| [A few slow transfers keep a capped host busy](host-bandwidth.md#what-is-left) | Visitors have no identity |
| [A deleted line outlasts the upgrade's own restart](only-revoke-travels.md#a-replaced-process) | The draining process is of 0.4.1 |
| [A small flood behind four very thin vanguards times out](bugs/intro/slow-vanguards-called-busy.md) | It looks like retries behind stalled ones |

Older accounts were not searched again.
