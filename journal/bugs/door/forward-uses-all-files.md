# `--forward` used every open file

**Found by** the model tester for streams.

**How it showed.** With 256 files and 200 connections, 122 of them hung, and so did `status` and SOCKS.

**Cause.** Each door, the client and the host had a count of its own, and each believed that it had the whole
limit.

**Fix.** There is one `OpenFiles`, in the loop, and no other can be made. Published ports count their files
too.

**Considered, and wrong guesses.** With one count alone, a burst would let the door take every file in twos,
and the client would then refuse them all. So a door leaves one file for each passage that the client has yet
to answer.

**Cost.** Near the limit, a burst is refused a little early.

**Test.** `test_local_ports.py::test_a_forward_leaves_files_for_the_rest_of_its_client`.
