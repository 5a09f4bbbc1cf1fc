# While a list's publisher was down, its names led to a withdrawn address

**Found by** a model tester.

**How it showed.** A client started with a stored list, its fetch failed, and a visit by name reached the address that the publisher had since withdrawn.

**Cause.** Any try that left the client counted as a check, whatever its outcome, and a list never aged. So whoever had seized an address could keep its visitors by keeping the publisher down. A client that woke from days of suspension also used its old list while it fetched the new one.

**Fix.** A list's names work only if a fetch has succeeded since the start, and in the last 2 hours. Otherwise they wait for [the first try](stale-list-outlasts-outage.md), and then give `stale_list`. Fetches come at most 90 minutes apart, so a running client has time for several more tries. A list that went stale while the client was away is fetched as it returns. No lookup causes a fetch.

| Rejected | Why |
|---|---|
| An end date in the list | Every name would stop whenever the publisher's offline key was late |
| Store the time of the last fetch, and trust that after a start | The disk would show when the client last ran |
| Fail at the first failed fetch | One lost visit would stop every name for minutes |
| `unknown_name` | Under `run` that is "no such name", on which mail bounces |

**Cost.** Availability: while the publisher is down, a client that starts has none of its names, and a running one loses them after 30 to 120 minutes. After a long outage they return only at the next try, up to 90 minutes later, or with `name refresh`. Addresses, and one's own names, work as before.
A withdrawal can still go unseen for 2 hours, where it can for 90 minutes with the publisher up.

**Test.** `test_names.py::test_a_client_that_cannot_fetch_a_list_does_not_go_to_a_withdrawn_address`, which failed without the fix, `ListFollower.AListIsStaleUnlessAFetchHasVouchedForItLately` and `ListFollower.AListThatWentStaleWhileTheClientWasAwayIsFetchedAsItReturns`.
`test_check_does_not_blame_the_daemon_for_a_list_that_hangs` relied on the stored list after a failed fetch. Its list now arrives after 61 s.
