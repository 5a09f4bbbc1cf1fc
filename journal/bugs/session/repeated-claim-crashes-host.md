# Three hellos ended a host

**Found by** a model tester, by reading and then with a mock visitor.

**How it showed.** A visitor began a session with a hello that had a claim, added a second circuit, and sent another hello with that claim.
The host aborted on a null `Stripe`, with all its services.

**Cause.** A line kept `current_`, `second_` and each leg's `stripe` apart, and four functions had to keep them in step. `Line::start`
replaced `current_` whenever the epoch was 0, and pairing does not raise the epoch. That left a second leg beside a first with no stripe.

**Fix.** `Legs` holds none, one, or a pair whose stripes are values, so no call can leave half a pair. A first circuit is dropped if the line
has one: an honest client never has two, and before the pairing it broke the session's circuit for nothing.

**The kind.** The fuzzers had missed it because their session has one circuit at a time, and nothing fed a whole host. `Sequences.*` now sets an erratic
visitor on a real host, and an erratic host on a real client, through real relays and seats. The peer keeps count as an honest one would, or
its sessions would end at the first record. Without the fix the visitor finds this abort within its first three seeds. With it, 450 further seeds of each found nothing.

**Cost.** None.

**Tests.** `Striping.AnotherFirstCircuitIsDroppedAndDisturbsNothing`, `Sequences.*`.
