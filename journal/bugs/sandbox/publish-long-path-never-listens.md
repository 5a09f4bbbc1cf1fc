# A port that was published at a long path never listened

**Found by** a model tester who tried the fixes.

**How it showed.** `run --publish 80=unix:PATH`, with a legal path of 107 bytes, logged that the name was too
long.

**Cause.** The socket is bound under a draft name nine bytes longer, and renamed. A deep folder is reached
through its descriptor, but that does not help a long file name.

**Fix.** The draft takes at most 64 bytes of the file's name.

**Cost.** None.

**Test.** `test_unix_listeners.py::test_a_port_is_published_at_the_longest_path_that_fits_an_address`.
