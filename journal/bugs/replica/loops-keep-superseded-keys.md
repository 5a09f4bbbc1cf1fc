# Further loops kept superseded keys after a reload

**Found by** a model tester, by reading.

**How it showed.** After a reload that brought a retirement or later keys, two loops of three kept their sessions, and served on.

**Cause.** They were told only when the first loop's new service had published, which an outage can put off for any time.

**Fix.** They drop the service inside the reload, and take it up again once it is reachable.

**Test.** `test_loops.py::test_no_loop_serves_once_a_reload_has_brought_later_keys`.
