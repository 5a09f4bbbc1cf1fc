# In `browse`, a form over `https://` is sent twice after a closing alert, or in HTTP/2

**Found by** a model tester. It is open: a fix was tried, and taken out.

**How it shows.** A server takes a payment, and closes its TLS in good order with no answer. Both browsers send it again, under TLS 1.2 and 1.3. Chromium also does if an HTTP/2 server ends behind other frames, or answers with 408.

**Cause.** The browser stops reading at the alert, so it never meets [the false record](https-form-sent-twice.md). And other streams' frames pass for a response that runs up to the end, which gets no false record.

**What failed.** Commit 284f196c went by the records' sizes. It held an alert for 2 s, and put the false record in its place if the end followed. It took a record of 9 bytes from the browser as the sign of HTTP/2.
Another model tester showed that it [failed whole answers](https-whole-answer-failed.md), and that Chromium still repeated a form if an alert followed other frames.

| Rejected | Why |
|---|---|
| Hold every alert in HTTP/2 | Under TLS 1.3 the last two bytes of a frame look the same, and would be dropped |
| Hold one only if nothing has come since the browser last sent | An answer to an upload that is still being sent looks the same, even under TLS 1.2 |
| Look for HTTP/2 only in the first records | It is still a guess from how today's browsers pack them, and leaves the alert |
| The false record at every end | It breaks a response that runs up to the end with no alert, as simple servers send |
| No HTTP/2 in `browse` | Each further connection costs a handshake across the network |

Only a door that ended TLS itself could tell.

**Tests, expected to fail.** In `test_browse_tls_forms.py`, the three that end in `gets_a_form_once`.
