# A replaced host that woke took visits back

**Found by** a flaky test, which was then loosened; shown again by the model tester for the operator's tools.

**How it showed.** A host was frozen during a take-over. After it woke, 10 of 95 visits reached it.

**Cause.** It woke believing that it served. It took the hellos of visitors who held its old descriptor, and
outbid its successor's descriptor before the knock that would make it give way had been answered.

**Fix.** A host that has not run for 5 s, or had no working point for 10 s, goes back to looking, with its
rank. And no host outbids a higher rank until its knocks have failed (`Succession::may_publish`).

**Tried, or wrongly guessed.** Holding back the bid is not enough alone: a host that revises twice passes its
successor's revision without being shown it, and cached descriptors need no bid at all.

**Cost.** A lone host turns visitors away for one lookup after such an absence, 6 s at most on a quick line,
and its visitors make new sessions. After an outage of its line, a host with many services looks again only
for the first twenty or so; the others can serve a visitor who holds their old descriptor until their publisher is shown
the successor's. With 60 services, all had given way a few seconds after the line came back.

**Test.** `test_winding_down.py::test_a_host_that_wakes_to_find_itself_replaced_takes_no_visit` and
`::test_a_host_that_was_cut_off_and_replaced_outbids_nobody`, `Successions` in `succession_test.cpp`, and
`test_ride.py::test_no_hello_goes_to_a_host_that_has_been_replaced_nor_yet_to_the_next`, which is strict
again.
