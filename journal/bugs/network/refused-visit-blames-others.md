# A visit that relays had refused blamed others

**Found by** a model developer, in the outcomes of simulated surges and by reading `verdict`.

**How it showed.** With every host and directory up, a surge on 66 relays ended 19 visits as `no_quorum`, 103 as `timeout` and 13 as `rendezvous_failed`. The check `errors` judged none of those.

**Cause.** One cause is that the verdict asked only whether relays were refusing the client at that instant. And a visit whose attempts were spent was told `overloaded` at once, though that error before 7.7 s promises that nothing was sent.
The rig saw one such early error in `starve`. We did not confirm that it came this way.

**Fix.** A visit remembers a refusal, and then gives `overloaded` for any error that rests only on silence, never before 7.9 s. The points' own word still gives `offline` or `timeout`.
The check `errors` now judges `timeout` and `no_quorum` from 45 s after any fault.

**Left.** A client that met only queues, and no refusal, still gives those errors in a surge. The check still judges `busy` only under 5 requests a second, since it cannot tell whether a host had room.

**Test.** The rows of `Verdict.Table` that begin with "refused".
