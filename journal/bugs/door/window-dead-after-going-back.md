# A window of `browse` stops working if its client goes back to 0.5.0

**Found by** a model tester.

**How it showed.** After 30 s, each request got "Lanternhouse is not running", though the client was ready.

**Cause, as read.** A window brings the secret of its cookies' aliases to the next client, and 0.5.0 refuses a request with a field that it does not know.

**Open.** Asking again without the field would work, and would serve only an older program. A new window works.

**Test.** None: the suite has no build of 0.5.0.
