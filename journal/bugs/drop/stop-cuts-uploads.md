# Stopping a tip drop cut its uploads

**Found by** a model reader.

**How it showed.** SIGTERM is promised to let streams finish. An upload whose last bytes came 5 s after it got no answer.

**Cause.** `receive` drained for a fixed 2 s.

**Fix.** It has the host's `drain`, with 60 s by default. Once no upload is under way it waits only the 2 s, so that a browser's spare connection holds up no stop.

**What failed.** A stopping drop takes no new stream, so a page could not ask after its file, and that waited 10 s for a hang-up, past the end of the drain. It now waits 1 s.

**Cost.** A drop that is stopped during an upload takes no new tip for up to a minute. An upload that needs longer is still cut, and gets its note.

**Test.** `test_a_drop_that_is_told_to_stop_lets_an_upload_finish` and `test_a_stop_keeps_a_file_whose_page_can_no_longer_ask`, which failed without their fixes.
