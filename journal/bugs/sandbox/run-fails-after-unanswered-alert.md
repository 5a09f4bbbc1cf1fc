# `run` exits 1 if a TLS 1.3 program gives up waiting for the service's alert

**Found by** the model tester for connectors.

**How it showed.** Python's `unwrap` sent its closing alert, and timed out after 0.6 s. The server had read the request and answered it, and closed a second
later with the alert unread. The program exited 0, and `run` 1.

`run` exits 0 if the server reads the alert, answers it late, or has sent its own. So it does if the program is still waiting at the reset, or half-closes at once, as socat does.
If the reset finds the program still reading, `run` warns that data may be missing: it cannot know that the service had no more to send.

**Cause.** TLS 1.3 gives the alert the header and the length of [two bytes of data](two-byte-record-lost.md). So it needs a receipt unless the close follows within 200 ms.

**Considered.** A program that writes two bytes, waits and closes has the same bytes and the same timing. Excusing the record, or waiting longer for the close,
would exit 0 when those are lost. False success is worse than false failure, so `run` exits 1 for both.

**Fix.** Both histories are now [a doubt](../../confirmed-offsets.md), and exit 121.

**Test.** `test_run_alerts.py::test_run_is_in_doubt_if_its_program_gives_up_waiting_for_an_alert`.
