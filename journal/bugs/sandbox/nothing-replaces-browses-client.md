# Nothing replaced the client that `browse` had started

**Found by** a model tester for clients.

**How it showed.** After that client was killed, each request waited 30 s for the browser's own "connection was reset", while the start page said "Ready."

**Cause.** A window started a client only before its browser, and the start page stopped looking once it was ready.

**Fix.** A client tells each door whether it runs only for doors. If so, any window starts another when it has gone. The start page looks every 5 s. A request that finds no client in 30 s gets a page that says so.

**A wrong first idea** was to replace any client. Ours would then take the state folder while the user's own was restarting, and keep that from starting. The start page says that such a client has stopped.

**Test.** In `test_start_page.py`, `test_a_window_replaces_a_client_that_browse_started` and `test_the_page_says_that_the_users_own_client_has_stopped_and_lets_it_return`.
