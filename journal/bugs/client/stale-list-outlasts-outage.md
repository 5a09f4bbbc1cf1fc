# One failed fetch stopped a list's names for minutes, and each retry held visits

**Found by** a model tester, before any release had it.

**How it showed.** A publisher failed the fetch at a client's start, and was well from then on. Its names gave `stale_list` for 121 and 137 s. While a publisher hung, each retry held visits for 60 s.

**Cause.** Since [names need a fetch](stale-list-leads-to-withdrawn-address.md), the gaps between retries are an outage, but they still began at 2 minutes. After a sleep they went on from the tries that it had failed, at up to 90 minutes. And every try of a stale list made its names wait.

**Fix.** If the first failure finds the list stale, the gap begins at 4 s, and doubles with every second failure. A client that returns counts afresh. Names wait for a try only if the publisher has not failed the last one, so it cannot hold visits at will.

| Rejected | Why |
|---|---|
| Fetch when a name is used | It shows the publisher when. The error advised `name refresh`, which did the same, and no longer does |
| Try every 20 s for as long as it takes | Followers would ask a weak publisher 180 times as often, and any publisher could watch them come and go |

**Cost.** A client that starts during an outage makes about 18 tries in its first hour, where it made 6.

**Open.** After an outage of a minute or more, names can take over 45 s to return, and after hours up to 90 minutes. `ListFollower.NamesCanStayOutLongAfterALongOutage` is expected to fail.

**Test.** `ListFollower.NamesReturnSoonAfterAShortOutageAtAStartOrAReturn` and `ListFollower.OnlyThePublishersFirstTryKeepsNamesWaiting`, which failed without the fix.
`AStoredListStaysUncheckedUntilATryHasLeftTheClient` wanted no retry for 50 s, which was the bug. It now wants under 50 in a day.
