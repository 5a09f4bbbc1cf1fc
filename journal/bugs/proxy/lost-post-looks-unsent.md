# A lost POST looked like one that was never sent

**Found by** a reading of the HTTP proxy's kept connections.

**Cause.** A POST that was passed on and then lost got the page of `rendezvous_failed`, so that curl and browsers would not repeat it by themselves. One sentence said that
it might have arrived. But the header was that of a visit which never met its service, and the advice was "Try again". A script that retried on that error could pay twice.

**Fix.** The page has an error of its own, `in_doubt`, which is the word that `connect` and `run` have for exit status 121. It is no `Fault`, since no visit ends in it and SOCKS has no place for it.
The status stays 502, since HTTP has none that means this.

**Test.** `HttpEnding.ALostRequestThatItsProgramWouldRepeatIsInDoubt`, and `test_proxy.py::test_a_post_that_is_lost_on_a_kept_connection_is_not_sent_again`.
