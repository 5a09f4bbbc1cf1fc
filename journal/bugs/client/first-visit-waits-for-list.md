# A name's first visit can wait for over a minute

**Found by** a model tester.

**How it showed.** With a list's publisher hung, and the name's host frozen, a visit just after the client's start had its error after 75 s, where 30 s is promised.

**Cause, as read.** A client's names wait for its first fetch of their list, and the visit's own time begins only then.

**Open.** No attempt has been made yet.

**Test.** `test_open_slow_list.py::test_a_names_first_visit_ends_in_half_a_minute` is expected to fail.
