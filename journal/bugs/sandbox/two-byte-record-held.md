# A two-byte TLS record waits behind a paused download

**Found by** a model tester who tried the fixes.

**How it showed.** A program under `run` had paused a download, and wrote two bytes over TLS 1.3, and then
more. Neither reached the service in 40 s. Three bytes pass at once.

**Cause.** Such a record looks like a closing alert, so it waits for a receipt for what came before. That
receipt is queued behind the download, and `run` reads nothing more from the program meanwhile.

**Fix.** The client holds the record in place of `run`. It stops reading a door at a question, and goes on when the host's receipt comes, which no download delays.

**Cost.** A client reads a door's stream a piece at a time, with one more system call for each burst. The record still waits 200 ms and a round trip.

**Since.** With [confirmed offsets](../../confirmed-offsets.md) nothing waits at the client. `run` holds the record again, only if what precedes it has no receipt yet, and for 2 s at most.

**Test.** `test_run_alerts.py::test_a_tls_record_of_two_bytes_passes_a_paused_download`.
