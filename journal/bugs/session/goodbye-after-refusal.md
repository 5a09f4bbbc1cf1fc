# A request 15 s after a refusal failed

**Found by** the model tester for streams.

**How it showed.** Every request in a window of one round trip got `rendezvous_failed`.

**Cause.** A host said goodbye to a client that had not spoken in 15 s. A request that crossed the goodbye
could not be moved.

**Fix.** At 14 s the host sends Drain. An idle client says goodbye, and a request that crossed is served. With no answer by 15 s, the host only closes
the circuit, and keeps the session for 45 s more, so that the client can resume. The note's other case, a goodbye after 58 s while a slow
backend took a finished stream, [went too](paused-reader-loses-tail.md).

**Considered, and wrong guesses.** A first ping from the client would cost two cells for every refusal, and
would not cure [the outage](outage-after-confirmation.md).

**Cost.** A session that is never used costs one more cell. If its client does not answer, it stays in memory for 60 s, and not 15.

**Test.** `Resume.AFirstRequestIsServedWheneverItComes` and `Resume.HostForgetsAClientThatNeverSpeaks`.
