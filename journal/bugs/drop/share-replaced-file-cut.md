# A file replaced as its download began was sent in part

**Found by** the model tester for connectors.

**How it showed.** With a file renamed over in a loop, 22 of 3,000 downloads gave the first 1,000 bytes of the
3,000-byte version, as a whole 200.

**Cause.** The path was opened, and then the size was taken of the path.

**Fix.** `SharedFiles::find` opens once, and all else is asked of that descriptor. The same goes for listings.
A failed open used to send 200 all the same.

**Cost.** None.

**Test.** `test_share.py::test_a_file_that_is_replaced_as_a_download_begins_is_not_cut`,
`test_share.py::test_a_file_that_is_replaced_is_sent_as_it_was`.
