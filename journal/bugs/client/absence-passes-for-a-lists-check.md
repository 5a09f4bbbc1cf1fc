# A client's own absence passed for a check of its list

**Found by** a model tester who tried [the wait for a list](stored-list-leads-to-withdrawn-address.md).

| How it showed | Cause | Fix |
|---|---|---|
| A name led to a withdrawn address after a sleep during the first fetch, or if the line returned as that fetch ran out | The failure was blamed on the publisher if the client was on the network at its end | A first fetch begins again whenever the client returns |
| A visit by name hung in a sleeping client | It waited for a try, and none ends during sleep | Sleep answers those that wait, and those that come |

**Cost.** Visits by name go on waiting for as long as the line fails and returns during every try.

**Left at first.** Under `run`, a program's resolver gave up after 10 s of that wait. A longer limit in `resolv.conf` would also hold up every dropped query, and every lookup while no client runs. It was [mended later](../sandbox/run-lookups-wait-too-long.md).

**Test.** In `test_names.py`, `test_a_first_fetch_that_a_sleep_interrupts_begins_again` and `test_sleep_answers_visits_that_wait_for_a_list`.
