# A library's listener counted the wrong room

**Found by** a model tester.

**How it showed.** With 1,024 streams waiting, each new visitor was confirmed and then reset. Under a limit of 1,024 open files, only 757 streams were served, with 23 files open.

**Cause.** A greeting promised a stream against the host's open files. A listener's streams use none, and what runs out is its backlog.

**Fix.** `ListenerRoom` stands in for the files. A promise keeps a place in the backlog, and a stream whose promise has run out waits, as it does for a socket's backlog.

**Test.** `test_library.py::test_a_listener_takes_a_whole_backlog_with_few_files_and_is_then_busy`.
It fails on 0.4.0.
