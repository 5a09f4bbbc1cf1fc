# What became of the faults that 0.4.0 admitted

A model reader numbered them: known issues (K), unlisted bugs (U), loosened tests (T), caveats (C), weaker promises (W) and disagreements (X).
"Argued impossible" rests on reasoning alone. What is left of a partial fix is in its account.

| Ids | Outcome | Account |
|---|---|---|
| K1 | Fixed | [resume-joins-old-copy](bugs/resume-joins-old-copy.md) |
| K4, X26 | Fixed | [one-seat-leads-to-old-keys](bugs/one-seat-leads-to-old-keys.md) |
| U5 | Fixed | [refused-upload-exits-0](bugs/refused-upload-exits-0.md) |
| U7, W1 | Fixed | [confirmed-to-dead-backend](bugs/confirmed-to-dead-backend.md) |
| U8, W12, X21 | Fixed | [lost-request-is-sent-again](bugs/lost-request-is-sent-again.md) |
| U32 | Fixed | [host-floods-its-thin-line](bugs/host-floods-its-thin-line.md) |
| U35 | Fixed | [replacement-waits-for-ever](bugs/replacement-waits-for-ever.md) |
| T1 | Fixed | Expected to fail again: [six-guards-die-while-running](bugs/six-guards-die-while-running.md) |
| T5, T11 | Fixed | [loosened-tests](loosened-tests.md) |
| T12 | Fixed | `UnvisitedHost.*` has its first bounds |
| T16, T17 | Fixed | In 0.4.0 |
| W8 | Fixed | [second-host-too-impatient](bugs/second-host-too-impatient.md) |
| X17, X20, X29 | Fixed | The documents now agree |
| X25 | Fixed | [health-cuts-transfers](bugs/health-cuts-transfers.md) |
| K5, K6, K17, U29, U42, U48 | Fixed in part | [surge-passes-guards](bugs/surge-passes-guards.md) |
| K15 | Fixed in part | [publish-cuts-steady-reader](bugs/publish-cuts-steady-reader.md) |
| U1, C1 | Fixed in part | [second-mirror-keeps-old-file](bugs/second-mirror-keeps-old-file.md), [mirror-keeps-old-file](bugs/mirror-keeps-old-file.md) |
| U2 | Fixed in part | [superseded-keys-come-back](bugs/superseded-keys-come-back.md) |
| U3 | Fixed in part | [silence-confirmed-keys](bugs/silence-confirmed-keys.md) |
| U4, C9 | Fixed in part | [revoked-client-returns](bugs/revoked-client-returns.md), [revoke-names-nobody-unconfirmed](bugs/revoke-names-nobody-unconfirmed.md) |
| U6 | Fixed in part | [run-exits-0-after-known-loss](bugs/run-exits-0-after-known-loss.md) |
| U9, W5 | Fixed in part | [frozen-third-hops](bugs/frozen-third-hops.md) |
| U11 | Fixed in part | [stored-list-leads-to-withdrawn-address](bugs/stored-list-leads-to-withdrawn-address.md) |
| U15 | Fixed in part | [answer-cut-for-steady-reader](bugs/answer-cut-for-steady-reader.md) |
| U16 | Fixed in part | [receive-overwrites-without-links](bugs/receive-overwrites-without-links.md) |
| U20 | Fixed in part | [restored-clients-revoked-again](bugs/restored-clients-revoked-again.md) |
| U21 | Fixed in part | [quota-passed-by-visitors](bugs/quota-passed-by-visitors.md) |
| U22 | Fixed in part | [transport-state-is-old](bugs/transport-state-is-old.md) |
| U26 | Fixed in part | [outside-check](outside-check.md), [stray-results](bugs/stray-results.md) |
| U31 | Fixed in part | [short-absence-fails-visits](bugs/short-absence-fails-visits.md) |
| U36 | Fixed in part | [health-cuts-transfers](bugs/health-cuts-transfers.md) |
| U51 | Fixed in part | [run-fails-after-retry](bugs/run-fails-after-retry.md) |
| U55 | Fixed in part | [bound-socket-loses-keys](bugs/bound-socket-loses-keys.md), [run-ssh-bad-owner](bugs/run-ssh-bad-owner.md), [run-shell-loses-terminal](bugs/run-shell-loses-terminal.md) |
| T4, T25 | Fixed in part | [loosened-tests](loosened-tests.md) |
| K2, C5 | Tried and failed | [forward-drops-owner-unless-root](bugs/forward-drops-owner-unless-root.md) |
| K16, U27, U40 | Tried and failed | [surge-passes-guards](bugs/surge-passes-guards.md) |
| K20, C7, W11 | Tried and failed | [quota-passed-by-visitors](bugs/quota-passed-by-visitors.md), in an earlier release |
| K21, X23 | Tried and failed | [handshakes-pass-bandwidth](bugs/handshakes-pass-bandwidth.md), in an earlier release |
| U34, C13 | Tried and failed | [limits-of-keys-and-names](bugs/limits-of-keys-and-names.md) |
| K18 | Argued impossible | [run-fails-after-read-and-reset](bugs/run-fails-after-read-and-reset.md), but for Unix sockets |
| U10, U14, U17, U18, C10, C11, C16, W20 | Argued impossible | [limits-of-keys-and-names](bugs/limits-of-keys-and-names.md) |
| U24, C2 | Argued impossible | [six-guards-die-while-running](bugs/six-guards-die-while-running.md) |
| X19, X22, X28 | Argued impossible | The documents now agree on the weaker statement, which is the true one |
| U50, T2, C3 | No bug | A true doubt exits 121 |
| U54, T23 | No bug | The late voter is told that the motion was carried |
| T9b, T13, T14, T19, T20, T21, T22 | No bug | [loosened-tests](loosened-tests.md) |
| W4, W19, W23, W25 | No bug | The changelog says what users gain |
| K27, K28, K29, K30, U12, U13, C12 | Not reached | Limits of privacy that Tor shares |
| T6, T7, T9, T15 | Not reached | Judged, and still looser: [loosened-tests](loosened-tests.md) |
| W2, W3, W6, W7, W10, W13, W14, W15, W16, W17, W18, W21, W22, W24 | Not reached | The changelog has the change, but was not checked for its gain |
| W9, X18 | Not reached | The wait is now longer: [short-absence-fails-visits](bugs/short-absence-fails-visits.md) |
| K3, K7, K8, K9, K10, K11, K12, K13, K14, K19, K22, K23, K24, K25, K26, K31, K32, K33, K34, K35, K36, K37, K38, K39, K40, K41, U19, U23, U25, U28, U30, U33, U37, U38, U39, U41, U43, U44, U45, U46, U47, U49, U52, U53, U56, T3, T8, T9a, T10, T18, T24, C4, C6, C8, C14, C15, C17, C18, X24, X27 | Not reached | |
