# Services that were slow to start were `not_found` or `offline`

**Found by** the simulation's check of errors: `not_found` in `surge2-relay-cpu`, and `offline` in `restart-packets`.

We first looked for the `not_found` in the lookup and in the surge. But one came 22 s before the surge began, and the directories were right: those services had never published.
That scenario's warm-up starts 60 services a second on relays that can take about 45.

| Cause | Fix | Test |
|---|---|---|
| A descriptor waited 1 s for its second and third points, and under strain a dial takes longer. On seed 301, 5,607 services had sent 9,254 descriptors. Each second one also ended the first before it had reached its seats | Under strain it waits for dials that are under way: for a new service's first 10 s, or while a listed point works | `PointSetTest.UnderStrainItWaitsForSlowDialsAndNeedsNoSecondRevision` |
| A restarted service sent count 1 to every seat, was shown its old descriptor, and sent again. Its lookup had found that revision already | The publisher is told what the lookup found | `HostCouriers.ARestartedServicePublishesOnlyOnce` |
| A restarted point called every unknown host gone after one term, even while it refused circuits. A lease is renewed then | That time is a lease like any other | `IntroPointTest.APointThatStartsInAnOverloadWaitsForHostsAsLongAsALeaseWould` |

With all three and the same day's other changes, one run each. None was measured alone.

| Scenario | Before | After |
|---|---|---|
| `restart-packets` with 84 relays, seed 1 | [13 false `offline` and 27 owed fetches failed](../../fewer-messages.md#a-hosts-start) | In its first 200 s, none and 24 |
| `surge2-relay-cpu`, seed 301 | 34 false `not_found` in the whole run, 10 of them in the lead-in | 10 by 30 s, where we ended it, and 5 in the lead-in |

**Not done.** A client could say `overloaded` in place of `not_found` while its guard rations visits. That would hide the true answer for every address that nobody runs, and the hosts' backlog outlasts the rationing.

**Left.** Until its first descriptor has arrived a service is `not_found`, and nothing in the network can know better. `Lookup.AServiceThatAnOverloadKeepsFromPublishingCanBeNotFound` is expected to fail.
A host could shorten that by sending descriptors that nobody can find yet before any other. A host that needs over 3 minutes to return is `offline`.
