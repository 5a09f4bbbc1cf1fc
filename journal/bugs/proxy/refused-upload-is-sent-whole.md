# With scripts off, a file over a drop's limit was refused only after all of it was sent

**Found by** a model tester.

**How it showed.** The drop answered 413 at the request's head. The browser showed that only when the last byte had crossed the network, which can take hours.

**Cause.** A browser reads no response until it has sent all, and the HTTP proxy passed the rest on.

**Fix.** Once a whole response with a status of 400 or more has been written, the proxy resets the stream, and discards the rest of the body itself, as RFC 9112, 9.5 advises. After a success or a redirect the body still goes on, since the server may be reading it.

**What stays.** Through SOCKS or `CONNECT` the client does not see the response. The drop could only reset, and the browser would then show no reason, or start again.

**Test.** `test_tip_endings.py::test_with_scripts_off_a_file_over_the_limit_is_refused_before_it_is_sent` and `test_proxy_endings.py::test_only_an_error_keeps_the_rest_of_an_upload_off_the_network`. Both failed without the fix.
