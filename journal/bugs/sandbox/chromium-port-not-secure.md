# In Chromium a site on another port than 80 was no secure context

**Found by** a model tester for clients.

**How it showed.** `browse ADDRESS:8080` had no service workers and no `crypto.subtle`.

**Cause.** The origin that Chromium was told to trust named no port.

**Fix.** It is also told the origin with the port that was named.

**Cost.** None.

**Test.** `test_enclosure_surroundings.py::test_chromium_is_told_to_trust_the_port_that_was_named`.
