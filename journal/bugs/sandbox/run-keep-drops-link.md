# `run --keep` dropped a link in `/run`

**Found by** a model tester for clients.

**How it showed.** The path that was named was missing inside, and nothing was logged. `--keep /run` did nothing.

**Cause.** Only the path that the link led to was kept.

**Fix.** Each link in `/run` on the way is made again inside. `--keep /run` is refused.

**Cost.** None. A link that is later turned elsewhere is not followed.

**Test.** `test_run_hides_machine.py::test_what_is_kept_is_found_by_the_links_that_named_it`.
