# An upload was stranded when its inbox was renamed

**Found by** the model tester who followed leads at the edge.

**How it showed.** After `mv inbox monday; mkdir inbox` during an upload, the sender got 507, and the whole
file stayed as `monday/.incomplete-*`.

**Cause.** The unfinished file was renamed and deleted by its path.

**Fix.** `IncomingFile` holds the folder that it began in, and deletes through that. It keeps the file in
whichever folder has the inbox's path at the end.

**Considered, and wrong guesses.** The note's fix keeps the file in the folder that is held open. `receive`
would then print a path where the file is not.

**Cost.** None.

**Test.** `test_receive.py::test_the_inbox_is_put_aside_during_an_upload`.
