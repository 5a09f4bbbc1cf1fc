# A lost POST looked like one that was never sent

**Found by** a reading of the HTTP proxy's kept connections.

**Cause.** A POST that was passed on and then lost got the page of `rendezvous_failed`, so that curl and browsers would not repeat it by themselves. One sentence said that
it might have arrived. But the header was that of a visit which never met its service, and the advice was "Try again". A script that retried on that error could pay twice.

**Fix.** The page has an error of its own, `in_doubt`, which is the word that `connect` and `run` have for exit status 121. It is no `Fault`, since no visit ends in it and SOCKS has no place for it.
The status stays 502, since HTTP has none that means this.

**Test.** `HttpEnding.ALostRequestThatItsProgramWouldRepeatIsInDoubt`, and `test_proxy.py::test_a_post_that_is_lost_on_a_kept_connection_is_not_sent_again`.

## An upload that had not all left

A model tester lost the path with a sixth of an upload sent, and was told that it may have arrived and to check on the site, which had deleted it.

**Fix.** If the stream never took the last byte of the body, the error is `incomplete`. The service then has a message that is short of its stated length or last chunk, and a reset.
No share such as a half is used, since a message that lacks one byte is no more whole. Bytes count as sent once the stream has taken them, so a mistake can only give `in_doubt`.
A site that acts on a request before it has the whole body has still acted, so the page says only that it got at most a part.

**Test.** `HttpEnding.ALostUploadDidNotArriveUnlessItsLastByteHadLeft` cuts two requests at every byte. `test_endings.py::test_every_interface_tells_what_became_of_a_message` has it on real processes.
