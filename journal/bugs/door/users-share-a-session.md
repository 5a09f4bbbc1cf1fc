# Two local users shared a session

**Found by** the model tester for privacy.

**How it showed.** A service saw root and the client's own user in one session, and likewise any two users who
wrote to a forward and closed at once.

**Cause.** One value stood for both who a caller was and whether they might use keys. It was empty for root and
the owner, and the same for everyone unknown.

**Fix.** `Socket::user` gives the plain id, and only `Client::connect` decides about keys. A local caller who
cannot be named gets a random identity.

**Cost.** On older kernels, each message that is written and closed at once may cost a new session. Callers on
other machines still share one identity, as the manual says.

**Test.** `test_local_users.py::test_no_two_users_share_a_session`.
