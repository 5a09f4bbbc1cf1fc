# A host stayed with a starved guard

**Found** at the whole target, and repeated by a model as seeds 5 and 6 of `starved-machines`.

**How it showed.** The most popular host stayed for 17 s, and told 781 visits `busy`.

**Cause.** On seed 5 the second guard failed its trial, since its idle link was in slow start. On seed 6 the load was 10 s old, and so not yet "usual".

**Fix.** A trial's bursts go on while they gain. Lateness is the guard's own up to twice the best rate that it lately carried promptly. [The entry](../../starved-guards.md) has the options and the cost.

**Test.** `StarvedGuard.IsLeftUnderALoadThatIsOnlySecondsOld`. Only seed 5 of the scenario shows the slow start.
