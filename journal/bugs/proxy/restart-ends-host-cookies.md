# In `browse` with Chromium, a restart of the client ended every `__Host-` sign-in

**Found by** a model tester for clients.

**How it showed.** After a restart the site got `53496e11….__Host-session=1`, and found no session.

**Cause.** Chromium holds such a cookie under a secret alias, and the client drew that secret each time that a door was opened.

**Fix.** The client gives the secret to the door, which brings it back to the next client, as it does the site's address. A client of 0.5.0 gives none, and so is sent none.

**Test.** `test_browse_restarts.py::test_a_form_is_in_doubt_when_the_client_is_killed`.
