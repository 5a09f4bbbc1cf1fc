# Stopping a tip drop cut its uploads

**Found by** a model reader.

**How it showed.** SIGTERM is promised to let streams finish. An upload whose last bytes came 5 s after it got no answer.

**Cause.** `receive` drained for a fixed 2 s.

**Fix.** It has the host's `drain`, with 60 s by default. Once no upload is under way it waits only the 2 s, so that a browser's spare connection holds up no stop.

**Cost.** A drop that is stopped during an upload takes no new tip for up to a minute. An upload that needs longer is still cut, and gets its note.

**Test.** The last three tests of `test_tips_under_way.py`. The first of them failed without the fix.
