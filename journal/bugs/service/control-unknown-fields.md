# Most control requests accepted unknown fields

**Found by** the model tester for connectors. A reading of the code added the vote.

**How it showed.** `check` with `ports` for `port` passed on a closed port. A misspelt `withdraw` cast the
vote.

**Cause.** Each handler had to check for itself, and only the host's did.

**Fix.** `ControlServer::handle` takes the fields, so no handler can be registered without them.

**Cost.** A program that sent extra fields now gets `usage`, as the guide always said.

**Test.** `test_host_settings.py::test_every_request_refuses_a_field_that_it_does_not_know` and
`::test_a_misspelt_withdrawal_casts_no_vote`.
