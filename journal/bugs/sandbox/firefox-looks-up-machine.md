# An unconfined Firefox looked up the machine's name

**Found by** a run of the tests on a bare machine.

**How it showed.** Where `/etc/hosts` lacks the machine's name, Firefox outside its namespace sent UDP packets,
and `test_a_page_finds_no_other_route` failed.

**Cause.** Firefox has the C library resolve the machine's name as it starts, whatever its settings for DNS.

**Fix.** The browser gets `RES_OPTIONS=attempts:0`, with which glibc sends no DNS question.

**Cost.** None. It does not stop a resolver that is reached through a daemon; only the namespace does.

**Test.** `test_browse_leftovers.py::test_an_unconfined_firefox_does_not_look_up_the_machines_name`.
