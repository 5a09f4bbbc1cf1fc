# A slow backend got a reset in place of the end of a Python upload under TLS

**Found by** a model tester. [Excusing TLS's closing alert](python-close-misjudges.md#the-closing-alert) brought it, so no release has it.

**How it showed.** A program uploaded and closed. A backend that read late got every byte and then a reset, with no alert, and `Node.close` gave False.
A service's large answer was cut likewise if its visitor paused for 30 s.

**Cause.** A visitor held the alert and the stream's end until the rest had its receipt. Three things gave up first, and each reset the stream:
the closing node after 5 s, asyncio's TLS after 30 s, and that TLS at once if the peer sent any data after the close.

**Fix.** A closing node sends the alert and the end when its own wait is over, and the library then treats the stream like any that has ended.
When TLS gives up, the stream is closed and not reset. Its program is told once the library has all its bytes, as without TLS, and the alert is held for 5 s more at most.
The handle stays open until the receipt, for up to ten minutes, since the peer's own alert would reset a closed one.

**Cost.** `Node.close` can take 10 s under TLS. TLS's timeout no longer frees the buffer of a stream whose peer reads nothing: as without TLS, that takes `abort`.

**A greeting during a long upload.** Data that met a close while bytes still waited in Python cut the stream, at 245,760 of 20,000,000 bytes. Now that is a close like the others.
Lifting that one condition was not enough, and gave 114,688 bytes: the transport had paused TLS, which so still held its alert, and the close was not recognised. A closed TLS is no longer paused.
A peer that sends over a window and reads nothing now keeps the stream waiting, as it does without TLS.

**Left.** `wait_closed` raises asyncio's `TimeoutError` or `SSLError`, as over TCP.
An alert that was sent ahead of the receipt, and is never read, gives False: `test_a_python_tls_message_that_is_read_late_without_its_alert_is_no_loss` is expected to fail.
That backend reads only once the end has come, so the alert cannot be kept back, and the host then finds a socket that was closed with bytes unread.
To count the bytes before those as read is [the false receipt](../session/flush-starves-behind-writer.md) that `run --publish` brings about. Nothing else that the host sees tells the two apart.

**Tests.** In `test_library.py`, `test_a_slow_backend_gets_the_end_of_a_python_tls_upload` and `test_a_python_tls_services_answer_outlasts_a_pause`. Each case failed without the fix.
