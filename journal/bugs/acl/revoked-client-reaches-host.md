# A revoked client still reached the host's points

**Found by** the model tester for leads at the edge.

**How it showed.** The host itself refused 200 of its 200 visits, so the time showed whether the host was up.

**Cause.** The tokens and keys in its old descriptor stayed good for up to a day.

**Fix.** When anyone loses access, each point gets a new token and key at the same relay. The old ones close
once visitors can find the new.

**Cost.** Each revocation costs a circuit for each point and a second revision, and the other clients one
lookup at their next visit.

**Test.** `test_client_lists.py::test_a_revoked_client_no_longer_reaches_the_host`.
