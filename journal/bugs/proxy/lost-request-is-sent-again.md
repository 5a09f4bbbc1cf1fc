# Browsers sent a lost request again

**Found by** a model tester for clients. The case of `GET` was documented, against the promise that a request arrives at most once.

**How it showed.** A backend died under a request, which then reached it a second time:

| Request | Cause | Fix |
|---|---|---|
| Chromium's first `POST` on a connection that it had opened ahead | Only a kept connection got `in_doubt`. Chromium counts one that waited unused as reused | Every connection gets it |
| Firefox's `POST` of 30 MB | The page was written and the socket closed with bytes unread, so a reset overtook it | The socket goes back to the proxy, which discards the rest as it does after a refusal |
| Any `GET` on a kept connection | The proxy closed on purpose, so that it could send early to a host that might be gone | That quick path is removed, and the `GET` gets `in_doubt` too |

Two more of the kind were found by reading. The proxy discarded for 5 s in all, and now does so until the application has been silent for 5 s. And a service's own refusal
of a long upload was followed by a reset, with the same effect as in the second row.

**What stays.** A success that a service gives and then breaks off, while the application is still sending, is followed by a reset. Discarding the rest would hide the loss.

**Cost.** A `GET` on a kept connection takes one more round trip if the host has confirmed nothing for 10 s. One that is lost shows an error page, where the browser used to hide that.

**Test.** `HttpEnding.ALostRequestThatItsProgramWouldRepeatIsInDoubt`, and in `test_proxy_endings.py`, `test_a_lost_request_is_not_sent_again` and `test_an_answer_reaches_a_program_that_first_sends_all`.
The first fails with the fix undone, and the others on 0.4.0.
