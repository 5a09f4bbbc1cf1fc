# `run` excused plain bytes that looked like a TLS alert

**Found by** a model tester for connectors.

**How it showed.** A backend left an upload's last 31 bytes unread, and `run` exited 0, since they had the form of the alert with which TLS 1.2 closes.

**Cause.** It looked for that form on every connection.

**Fix.** It looks only once the program has sent a handshake record and the service has answered with one. That allows for STARTTLS, and leaves out an uploaded capture.

**What failed.** The program's hello at first had to begin a read. A model tester sent plain bytes just before it, as MySQL's protocol does, and got a false loss.

**What stays.** The service's answer to the hello must begin a write, which it does unless the program sends its hello ahead of a plain reply. Records are not followed, so ciphertext can end in that form by chance, about once in four billion connections.

**Test.** `test_run_alerts.py::test_without_tls_no_last_bytes_pass_for_an_alert` and `test_tls_may_follow_plain_bytes_at_once`.
