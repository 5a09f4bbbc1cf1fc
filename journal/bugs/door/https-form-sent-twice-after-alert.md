# In `browse`, a form over `https://` was sent twice after a closing alert, or in HTTP/2

**Found by** a model tester.

**How it showed.** A server took a payment, and closed its TLS in good order with no answer. Both browsers sent it again, under TLS 1.2 and 1.3. Chromium also did if an HTTP/2 server died behind other frames.

**Cause.** The browser stops reading at the alert, so it never met [the false record](https-form-sent-twice.md). And other streams' frames passed for a response that runs up to the end, which got no false record.

**Fix.** The records' sizes show enough.

- An alert that comes in place of an answer is held for 2 s. If the end follows, the false record takes its place.
- A browser's acknowledgement of HTTP/2's settings is a record of 9 bytes. No response runs up to the end in HTTP/2, so such a tunnel always ends in the false record. A whole answer before it stands, in both browsers.

| Rejected | Why |
|---|---|
| The false record at every end | It breaks a response that runs up to the end with no alert, as simple servers send |
| No HTTP/2 in `browse` | Each further connection costs a handshake across the network |

**Cost.** Under TLS 1.3 two bytes of data look like an alert. So a WebSocket's empty ping can come 2 s late.

**Open.** Both are expected failures.

- A server that waits over 2 s for the browser's own alert before it closes. That looks just like the ping, which must get through: `test_a_server_that_awaits_the_browsers_alert_gets_a_form_once`.
- A 408 to Chromium, which has the size of any other response. Only a door that ended TLS itself could see it: `test_a_server_that_answers_chromium_with_408_gets_a_form_once`. Firefox did not repeat the form.

**Test.** `test_browse_tls_forms.py`, of which five cases failed without the fix, and three of `BrowserPipesTest.*`.
