# Release 0.2.0 called itself 0.1.0

**Found by** a model tester, in passing.

**How it showed.** `status` and `network status` could not tell an upgraded node from an old one.

**Cause.** The number in `CMakeLists.txt` was never raised, and nothing compared it with the changelog.

**Fix.** The program is 0.3.0, and a test holds it to the changelog's first heading. The state that 0.2.0
stores is recorded beside 0.1.0's.

**Cost.** Nodes of 0.2.0 still say 0.1.0.

**Test.** `test_docs.py::test_the_program_has_the_changelogs_newest_version`.
