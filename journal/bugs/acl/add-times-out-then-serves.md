# On a hung disk `add` failed, and the service then went live

**Found by** the model tester for the operator's tools.

**How it showed.** The command gave up after 60 s. When the disk came back, the service was listed and
visited.

**Cause.** The host's own limit began only after the write.

**Fix.** It begins with the request. `within` gives up on the disk after 30 s and ignores the late outcome,
for `reload` and `allow` as well.

**Cost.** None.

**Test.** `test_client_lists.py::test_an_add_that_timed_out_on_the_disk_serves_nothing`.
