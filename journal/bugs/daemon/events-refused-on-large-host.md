# `events` is refused on a large host

**Found by** a model tester.

**How it showed.** On a host with 10,000 services, every listener heard of 8,895, and then got "too many events were left unread", however quickly it read.

**Cause, as read.** The first look announces every service in one turn of the loop. Nothing is written until the turn ends, so the buffer passes its 1 MiB.

**Open.** No attempt has been made yet.

**Test.** `test_open_fixed_limits.py::test_a_listener_hears_of_every_service_of_a_large_host` is expected to fail.
