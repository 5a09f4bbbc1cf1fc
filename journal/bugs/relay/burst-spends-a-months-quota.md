# One burst took a relay off the network for a month

**Found by** a model, while it [made relays keep to their quota](quota-passed-by-visitors.md).

**How it showed.** A visible relay that was sent the unused part of its `--quota` left until those bytes were 32 days old.

**Cause.** One day could spend what every later day needed.

**Fix.** Each window that holds today keeps a hundredth of the quota for each of its later days. That is a third of an even share. So the relay is back when the next day begins, and a stranger must send again on every day.
A relay at its steady rate never meets the rule.

**Considered.** An even share for each day. Then a 32nd of the quota would take any seat away, and an arc would be 30 times cheaper to stop for a period.

**Cost.** The first outage takes 68% of an idle relay's quota, and not 99%. For a month after it, a relay under full load serves a third of each day. A count that 0.4.0 left full has no reserve.

**No cure for the rest.** Only its senders decide what an open port receives. So a relay that keeps to a quota must close its port for some amount of traffic, and strangers' circuits look like anyone's.

**Test.** `QuotaTest.AStrangerKeepsARelayAwayOnlyOnTheDaysOnWhichItSends`, which fails without the fix. `AStrangerCanTakeARelayAwayForTheRestOfTheDay` is expected to fail.
