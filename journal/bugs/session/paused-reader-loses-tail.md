# A paused reader lost the end of its stream

**Found by** the model testers for use in the field and for connectors.

**How it showed.** A reader that had ended its own direction paused for seven minutes, and then read 125 of
300 kB and a reset.

**Cause.** The daemon closed its socket with bytes unsent. Linux drops such an orphan once its probes of a
shut window have backed off to the longest time-out.

**Fix.** A stream keeps its socket until the peer has acknowledged everything. It disarms the reset as soon as
both directions have ended, so a daemon that dies meanwhile still leaves the kernel to try.

**Considered, and wrong guesses.** Keeping the stream would have made a host end its session after 58 s, since
the client is idle by then and says nothing. The watchdog now counts only streams that still need the line.

**Cost.** A paused reader holds one of the daemon's files for as long as it pauses.

**Test.** `test_local_ports.py::test_a_paused_reader_keeps_its_sender`. Waiting for the kernel takes minutes, so
it checks that a process still holds the other end. `Streams.ASlowBackendWithAStreamsLastBytesEndsNoSession`.
