# A kept proxy connection cut an upload that had been answered

**Found by** a model tester for clients.

**How it showed.** A server answered 202 and then read the body slowly. curl exited 0, and the server was reset after 235 of 900 kB.

**Cause.** Once the connection had gone back to the proxy, a timer reset the stream after 2 s, to bound the streams that a service leaves open.

**Fix.** A request with a body has no timer. Its stream takes over the connection's share of the limit of open files, which bounds it as it bounds any other.

**Considered.** Starting the timer at the body's receipt. A backend on another machine gives only a doubt, and one behind a proxy of its own is still reading by then.

**Cost.** A server that ignores both `Connection: close` and the end of its input keeps a stream for each upload, as it does without keep-alive.

**Test.** `HttpEnding.AnAnsweredUploadHasNoTimeLimitAndCountsAsAFile`, and `test_proxy_endings.py::test_an_upload_that_is_answered_first_arrives_whole`.
The first fails with the fix undone, and the second on 0.4.0.
