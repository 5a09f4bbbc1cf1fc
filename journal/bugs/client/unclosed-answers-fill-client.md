# A server that answers and never closes fills the client

**Found by** a model tester.

**How it shows.** A server ignores both `Connection: close` and the half-close. Within 1,200 requests through the HTTP proxy, a client with a hard limit of 1,024 files says `client_full` for every service.
Its `status` says healthy, and closing the browser frees nothing. After POSTs on a kept connection, or GETs on ones that are not kept, it was still full 150 s later. 0.4.0 has only the second case.

**Cause.** A stream counts as a file until the service ends it. `HttpExchange::give_back` sets no limit on that if the request had a body, which the service may yet read. `end_response` sets none on a connection that is not kept.

**Fix.** Only a socket counts as a file. One that is not kept is closed once the application has the whole response and has hung up.
A stream whose body the service may yet read has no time limit, while a proxy has fewer than 4,096 such. Any other gets a minute.

**Rejected.** To reset the oldest such stream would let one site cut another's upload at once. With no bound, a page could fill the client's memory.

**Test.** `test_limits.py::test_a_server_that_answers_and_never_closes_does_not_fill_the_client` was an expected failure in both cases before the fix. `HttpEnding.ServicesCannotKeepAnyNumberOfAnsweredUploads` has the bound.
