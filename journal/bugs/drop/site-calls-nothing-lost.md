# `share` and `receive` reported losses of nothing

**Found by** a model tester.

**How it showed.** curl fetched 80 files at once, retried 15 that were told 503, and got all. `run` exited 1. So did `connect`, for a late line end after an upload that was stored.

**Cause.** Every byte that the site's thread had not read counted as lost. A full server starts no thread, and a thread reads nothing after its answer.

**Fix.** The site's pipe reads the request's head itself. An answered `GET` or `HEAD` counts as read, and so do line ends after a request that was accepted. A refused upload and a second request are still lost.

**Test.** `Server.WhenFullItLosesAnUploadAndNothingOfARequestThatOnlyAsks` and `Server.ALateLineEndIsNoLossUnlessItIsTheBodyOfARefusedUpload`. Both failed without the fix.
