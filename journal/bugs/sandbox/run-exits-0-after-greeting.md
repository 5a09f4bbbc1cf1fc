# `run` exited 0 though an upload or a last message was lost

**Found by** a model tester who tried the fixes, and two for clients.

**How it showed.** A program wrote 1 MB and exited without reading the backend's greeting. A tenth arrived,
and then a reset. `run` warned, and exited 0. So it did if a later answer crossed the upload, if a last message of up to 4 KiB
was lost, if the loss came before the program's exit, or if a child held the socket for a minute. And it exited 1 if an upload
had arrived and a short reply was left partly unread.

**Cause.** Only a clean end could ask for a receipt. For all other endings `run` guessed: an answer stood for a receipt, and up to 4 KiB
for a farewell.

**Fix.** One rule, in `ProgramStreams`: a connection is lost if it ends without a receipt for every byte that the program wrote, unless the
program still has it open, and so is told. It rests on these facts:

| Fact | From |
|---|---|
| The backend has read so far | A Receipt. The new Question frame asks for one before a program's reset is passed on |
| What the program wrote, also what its kernel dropped at the close | The kernel's notice of each destroyed socket in the enclosure |
| The program can be told | The socket diagnostics show that its socket has a file, and it has not been given the service's end, which hides a reset from a reader |
| The program ended cleanly before its reset | A write's error, `EPIPE` or `ECONNRESET`, which the socket now remembers |

A program that has closed answers a greeting with a reset. The splice then drops what comes, and still delivers the upload.
A door is framed both ways, to carry questions and receipts.

**Two histories that look alike.** The program reads an answer, writes `QUIT`, closes and exits.

1. The backend reads `QUIT`, and closes with `SO_LINGER` 0 before its host has looked.
2. The backend closes with `QUIT` unread.

Its host sees all bytes acknowledged and then a reset, and the backend's socket is gone. `run` exits 1 for both.

That alone would fail every `run -- psql`: PostgreSQL reads Terminate and hangs up with TLS's closing alert unread. The alert holds no data, and
its record's header shows it. So an alert that nothing follows within 200 ms is kept back until all before it has a receipt, and needs none itself.
TLS 1.3 labels it as [two bytes of data](two-byte-record-lost.md).

**What failed.** Forgiving a farewell only after the service's clean end failed `psql`. Doubting each short reply failed a `POST` whose answer's body
was left unread. The notice of a socket closed with `SO_LINGER` 0 has no counts, so such a program is taken to give up what it had not sent.

A tester found that the first form of this fix waited for ever for a receipt behind a download that a leftover process did not read. After 60 s that is now dropped.
It also took an alert for data unless the close came at once, which failed `socat` on a path with real delays. One greeting put a limit of 30 s on a steady upload, which
now holds only once 1 MiB has been dropped. And a probe that connected and reset could count as a loss.

**Considered.** Turning a program's reset into an end would get a receipt, but make an aborted upload look whole. For the two histories above, see [run-fails-after-read-and-reset](run-fails-after-read-and-reset.md).

**Cost.** A new frame. A door works only with a client of its own release. `run` ends a round trip later after TLS or a reset, and on a thin line
up to 30 s later after a download that was given up. A TLS 1.3 record of two bytes, or an alert with no close behind it, waits 200 ms and a round trip.
`run` exits 1 if a service ignores a farewell in plain text, or in the first history above. See also [run-fails-after-retry](run-fails-after-retry.md).

**Test.** `test_run_losses.py::test_run_fails_if_a_greeting_cuts_the_upload_of_a_program_that_has_ended`, and most others there and in
`test_run_alerts.py`. The first history has [since become a doubt](../../confirmed-offsets.md):
`test_run_is_in_doubt_if_a_service_reads_its_last_message_and_resets`. Three tests had asked for status 0 with a plain farewell unread. They now
have an alert, or a service that reads, and `test_run_fails_if_a_service_leaves_its_last_message_unread` has their old case.
