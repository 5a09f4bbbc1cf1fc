# `receive` kept a file and said that it had not

**Found by** the model tester for connectors.

**How it showed.** With an inbox that could be written but not listed, each upload got 507 and "Nothing was
kept", and was there under its name.

**Cause.** The folder was opened for its sync only after the rename, and a failure from then on left the file.

**Fix.** The folder is opened before the first byte and again before the rename, and a file whose folder
cannot be synced is deleted. The start refuses a folder that cannot be read. 507 is now for lack of room
alone, and other failures give 500.

**Cost.** A write-only inbox is refused, since no upload to it can be made safe from a power cut.

**Test.** `test_receive.py::test_an_inbox_that_cannot_be_synced_is_refused_at_the_start`. No test makes the
folder's sync itself fail.
