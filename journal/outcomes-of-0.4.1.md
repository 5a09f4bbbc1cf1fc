# What became of the faults that 0.4.0 admitted

A model reader numbered them: known issues (K), unlisted bugs (U), loosened tests (T), caveats (C), weaker promises (W) and disagreements (X).
"Argued impossible" rests on reasoning alone. What is left of a partial fix is in its account.

| Ids | Outcome | Account |
|---|---|---|
| K1 | Fixed | [resume-joins-old-copy](bugs/drop/resume-joins-old-copy.md) |
| K4, X26 | Fixed | [one-seat-leads-to-old-keys](bugs/directory/one-seat-leads-to-old-keys.md) |
| K37 | Fixed | [recovery-leaves-no-ring](bugs/authority/recovery-leaves-no-ring.md) |
| K41 | Fixed | [ring-of-the-dead](bugs/authority/ring-of-the-dead.md) |
| U5 | Fixed | [refused-upload-exits-0](bugs/session/refused-upload-exits-0.md) |
| U7, W1 | Fixed | [confirmed-to-dead-backend](bugs/client/confirmed-to-dead-backend.md) |
| U8, W12, X21 | Fixed | [lost-request-is-sent-again](bugs/proxy/lost-request-is-sent-again.md) |
| U21 | Fixed | [fast-clock-wipes-quota](bugs/relay/fast-clock-wipes-quota.md), [burst-spends-a-months-quota](bugs/relay/burst-spends-a-months-quota.md) |
| U32 | Fixed | [host-floods-its-thin-line](bugs/backend/host-floods-its-thin-line.md) |
| U35 | Fixed | [replacement-waits-for-ever](bugs/daemon/replacement-waits-for-ever.md) |
| U47, T10 | Fixed | [clock-step-counted-twice](bugs/directory/clock-step-counted-twice.md) |
| T1 | Fixed | Expected to fail again: [six-guards-die-while-running](bugs/guard/six-guards-die-while-running.md) |
| T5, T7, T9a, T11, T15 | Fixed | [loosened-tests](loosened-tests.md) |
| T8 | Fixed | [known-a14](bugs/authority/known-a14.md) |
| T12 | Fixed | `UnvisitedHost.*` has its first bounds |
| T16, T17 | Fixed | In 0.4.0 |
| T18 | Fixed | In 0.4.0. Only the case of 80 relays, which the first test lacked, leaves out the upkeep |
| C15 | Fixed | [lone-authority-moves-unheard](bugs/authority/lone-authority-moves-unheard.md) |
| W8 | Fixed | [second-host-too-impatient](bugs/replica/second-host-too-impatient.md) |
| X17, X20, X29 | Fixed | The documents now agree |
| X25 | Fixed | [health-cuts-transfers](bugs/backend/health-cuts-transfers.md) |
| K3 | Fixed in part | [known-a34](bugs/directory/known-a34.md) |
| K5, U29, U48 | Fixed in part | [surge-passes-guards](bugs/guard/surge-passes-guards.md) |
| K6, K16, U27, U40 | Fixed in part | [hedges-tip-a-full-network](bugs/network/hedges-tip-a-full-network.md) |
| K11 | Fixed in part | [strangers-take-a-relays-files](bugs/link/strangers-take-a-relays-files.md) |
| K15 | Fixed in part | [publish-cuts-steady-reader](bugs/sandbox/publish-cuts-steady-reader.md) |
| K21, X23 | Fixed in part | [handshakes-pass-bandwidth](bugs/relay/handshakes-pass-bandwidth.md) |
| K40 | Fixed in part | [known-a14](bugs/authority/known-a14.md) |
| U1, C1 | Fixed in part | [second-mirror-keeps-old-file](bugs/drop/second-mirror-keeps-old-file.md), [mirror-keeps-old-file](bugs/drop/mirror-keeps-old-file.md) |
| U2 | Fixed in part | [superseded-keys-come-back](bugs/directory/superseded-keys-come-back.md) |
| U3 | Fixed in part | [silence-confirmed-keys](bugs/client/silence-confirmed-keys.md) |
| U4, C9 | Fixed in part | [revoked-client-returns](bugs/acl/revoked-client-returns.md), [revoke-names-nobody-unconfirmed](bugs/acl/revoke-names-nobody-unconfirmed.md) |
| U6 | Fixed in part | [run-exits-0-after-known-loss](bugs/sandbox/run-exits-0-after-known-loss.md) |
| U9, W5 | Fixed in part | [frozen-third-hops](bugs/intro/frozen-third-hops.md) |
| U11 | Fixed in part | [stored-list-leads-to-withdrawn-address](bugs/client/stored-list-leads-to-withdrawn-address.md) |
| U15 | Fixed in part | [answer-cut-for-steady-reader](bugs/session/answer-cut-for-steady-reader.md) |
| U16 | Fixed in part | [receive-overwrites-without-links](bugs/drop/receive-overwrites-without-links.md) |
| U19 | Fixed in part | [peer-fills-seat](bugs/directory/peer-fills-seat.md) |
| U20 | Fixed in part | [restored-clients-revoked-again](bugs/acl/restored-clients-revoked-again.md) |
| U22 | Fixed in part | [transport-state-is-old](bugs/access/transport-state-is-old.md) |
| U26 | Fixed in part | [rig-runs-of-0.4.1](rig-runs-of-0.4.1.md), [outside-check](outside-check.md), [stray-results](bugs/cli/stray-results.md) |
| U31 | Fixed in part | [short-absence-fails-visits](bugs/client/short-absence-fails-visits.md) |
| U36, C4 | Fixed in part | [hung-backend-without-health](bugs/linux/hung-backend-without-health.md), [health-cuts-transfers](bugs/backend/health-cuts-transfers.md) |
| U38 | Fixed in part | [burst-spends-a-months-quota](bugs/relay/burst-spends-a-months-quota.md) |
| U44 | Fixed in part | [route-blip-draws-guard](bugs/guard/route-blip-draws-guard.md) |
| U49 | Fixed in part | [lmdb-undocumented-uses](bugs/linux/lmdb-undocumented-uses.md) |
| U51 | Fixed in part | [run-fails-after-retry](bugs/sandbox/run-fails-after-retry.md) |
| U55 | Fixed in part | [bound-socket-loses-keys](bugs/linux/bound-socket-loses-keys.md), [run-ssh-bad-owner](bugs/sandbox/run-ssh-bad-owner.md), [run-shell-loses-terminal](bugs/sandbox/run-shell-loses-terminal.md) |
| T4, T9, T25 | Fixed in part | [loosened-tests](loosened-tests.md) |
| T24 | Fixed in part | Ten files of fault tests passed once with `LANTERNHOUSE_MEASURE=1`, though few last until the first measurement. CI runs without it |
| C8 | Fixed in part | [failed-vote-in-force](bugs/linux/failed-vote-in-force.md) |
| X27 | Fixed in part | [reload-resets-other-loops](bugs/daemon/reload-resets-other-loops.md) |
| K2, C5 | Tried and failed | [forward-drops-owner-unless-root](bugs/door/forward-drops-owner-unless-root.md) |
| K8, K17, U42, U56 | Tried and failed | [hedges-tip-a-full-network](bugs/network/hedges-tip-a-full-network.md) |
| K7 | Tried and failed | [known-a15-a18-saturated-relays](bugs/relay/known-a15-a18-saturated-relays.md) |
| K9 | Tried and failed | [flapping-slow-guard](bugs/guard/flapping-slow-guard.md). [A patch](slow-host-is-busy.patch) cut the bad runs from 45 to 6 in 200, on the seeds that it was tuned on. It is not in the release |
| K14 | Tried and failed | [longer-line-taken-for-a-queue](bugs/link/longer-line-taken-for-a-queue.md). A patch mends it for idle nodes only, and is not in the release |
| K19 | Tried and failed | [paused-peer-vanishes](bugs/session/paused-peer-vanishes.md), in a script and not in the product |
| K12 | Tried and failed | [many-sessions-take-all](bugs/drop/many-sessions-take-all.md) |
| K20, C7, W11 | Tried and failed | [quota-passed-by-visitors](bugs/relay/quota-passed-by-visitors.md), in an earlier release |
| U23 | Tried and failed | [plain-name-cannot-resume](bugs/drop/plain-name-cannot-resume.md) |
| U24, C2 | Tried and failed | [six-guards-die-while-running](bugs/guard/six-guards-die-while-running.md) |
| U33 | Tried and failed | It did not come back: [rare-failures](rare-failures.md) |
| U34, C13 | Tried and failed | [limits-of-keys-and-names](bugs/client/limits-of-keys-and-names.md) |
| U43 | Tried and failed | [many-transfers-on-a-thin-line](bugs/client/many-transfers-on-a-thin-line.md) |
| K10 | Argued impossible | [known-a31-exhaustion](bugs/link/known-a31-exhaustion.md) |
| K13 | Argued impossible | [many-sessions-take-all](bugs/drop/many-sessions-take-all.md) |
| K18 | Argued impossible | [run-fails-after-read-and-reset](bugs/sandbox/run-fails-after-read-and-reset.md), but for Unix sockets |
| K22 | Argued impossible | [known-a7-old-disks](bugs/directory/known-a7-old-disks.md) |
| K23 | Argued impossible | [known-a28-lying-seats](bugs/directory/known-a28-lying-seats.md) |
| K25 | Argued impossible | [fork-unseen-by-authorities](bugs/authority/fork-unseen-by-authorities.md) |
| K26 | Argued impossible | [known-a6-recovery-drops-descriptors](bugs/dirstore/known-a6-recovery-drops-descriptors.md) |
| K31 | Argued impossible | [known-a24-split-takes-pins](bugs/guard/known-a24-split-takes-pins.md) |
| K32 | Argued impossible | [churn-uses-up-pins](bugs/guard/churn-uses-up-pins.md) |
| K33 | Argued impossible | [doubt-keeps-host-offline](bugs/authority/doubt-keeps-host-offline.md) |
| K35 | Argued impossible | [known-a20-wiped-and-gone](bugs/authority/known-a20-wiped-and-gone.md) |
| K38, K39, U46 | Argued impossible | [known-a14](bugs/authority/known-a14.md) |
| U10, U14, U17, U18, C10, C11, C16, W20 | Argued impossible | [limits-of-keys-and-names](bugs/client/limits-of-keys-and-names.md) |
| U30 | Argued impossible | [offline-beside-live-instance](bugs/client/offline-beside-live-instance.md), for a stop |
| U45 | Argued impossible | [known-a19-forks](bugs/authority/known-a19-forks.md) |
| U52, T3, C6 | Argued impossible | [plain-name-cannot-resume](bugs/drop/plain-name-cannot-resume.md) |
| U53, W9, X18 | Argued impossible | [short-absence-fails-visits](bugs/client/short-absence-fails-visits.md) |
| C14 | Argued impossible | [busy-hosts](busy-hosts.md#one-guards-line) |
| C17 | Argued impossible | [known-a21-unix-cut-looks-whole](bugs/service/known-a21-unix-cut-looks-whole.md) |
| X19, X22, X28 | Argued impossible | The documents now agree on the weaker statement, which is the true one |
| X24 | Argued impossible | [reload-resets-other-loops](bugs/daemon/reload-resets-other-loops.md) |
| U50, T2, C3 | No bug | A true doubt exits 121 |
| U54, T23 | No bug | The late voter is told that the motion was carried |
| T9b, T13, T14, T19, T20, T21, T22 | No bug | [loosened-tests](loosened-tests.md) |
| W2, W3, W4, W6, W7, W10, W13, W14, W15, W16, W17, W18, W19, W21, W22, W23, W24, W25 | No bug | The changelog says what users gain |
| U37, U41 | Not reached | Weighed only on paper: [hedges-tip-a-full-network](bugs/network/hedges-tip-a-full-network.md) |
| K24, K34, K36 | Not reached | Weighed only on paper: [known-a19-forks](bugs/authority/known-a19-forks.md), [known-a35-wrong-period](bugs/authority/known-a35-wrong-period.md), [known-a20-upgrade-mid-vote](bugs/authority/known-a20-upgrade-mid-vote.md) |
| K27, K28, K29, K30, U12, U13, C12 | Not reached | Limits of privacy that Tor shares |
| T6 | Not reached | Judged, and still looser: [loosened-tests](loosened-tests.md) |
| U28, U39 | Not reached | They need dozens of machines |
| C18 | Not reached | The promises that were narrowed after 0.3.0 stay so. Most are also a W |
| U25 | Not seen again | A storm with CPUs to spare passed: [rig-runs-of-0.4.1](rig-runs-of-0.4.1.md) |
