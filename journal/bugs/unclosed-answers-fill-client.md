# A server that answers and never closes fills the client

**Found by** a model tester. It is still open.

**How it shows.** A server ignores both `Connection: close` and the half-close. Within 1,200 requests through the HTTP proxy, a client with a hard limit of 1,024 files says `client_full` for every service.
Its `status` says healthy, and closing the browser frees nothing. After POSTs on a kept connection, or GETs on ones that are not kept, it was still full 150 s later. 0.4.0 has only the second case.

**Cause.** A stream counts as a file until the service ends it. `HttpExchange::give_back` sets no limit on that if the request had a body, which the service may yet read. `end_response` sets none on a connection that is not kept.

**Untried cure.** When short of files, reset the oldest stream whose answer was delivered. That could cut a body which is still unread.

**Test.** `test_limits.py::test_a_server_that_answers_and_never_closes_does_not_fill_the_client` is expected to fail in both cases.
