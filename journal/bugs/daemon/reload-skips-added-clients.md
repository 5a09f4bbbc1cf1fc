# A reload left in a client that was struck from an added service's list

**Found by** the model tester for privacy.

**How it showed.** `reload` exited 0, and the client opened a new session.

**Cause.** `Host::configure` read the files of configured services alone.

**Fix.** `Host::check` reads those of every service that has files, and a mistake in any fails the reload.

**Cost.** A reload now fails if the key of an added service has gone.

**Test.** `test_client_lists.py::test_a_reload_reads_the_list_of_a_service_that_was_added`.
