# In `browse`, Chromium dropped `Partitioned` and `__Http-` cookies

**Found by** a model tester for clients.

**How it showed.** None of them came back to the site. Firefox returned all.

**Cause.** Chromium goes by the URL's scheme for these too, and `BrowserHeaders` made up only for `__Secure-` and `__Host-`.

**Fix.** `Partitioned` is removed: with third parties' cookies blocked, a plain cookie is sent from no other site either. An `__Http-` cookie gets a secret alias, and only if it is `HttpOnly`, so no script can learn the alias and set one.

**Cost.** A frame in another site still keeps no cookie.

**Test.** `BrowserHeaders.ChromiumKeepsPartitionedCookiesAndThoseThatNoScriptMaySet`.
