# `events` is refused on a large host

**Found by** a model tester.

**How it showed.** On a host with 10,000 services, every listener heard of 8,895, and then got "too many events were left unread", however quickly it read.

**Cause.** The first look announces every service in one turn of the loop. Nothing is written until the turn ends, so the buffer passes its 1 MiB.

**Fix.** The limit of 1 MiB is on top of the largest batch that came in one turn, until the listener has read everything.

**Cost.** A listener that never reads holds that batch too: about 120 bytes for each service.

**Test.** `test_fixed_limits.py::test_a_listener_hears_of_every_service_of_a_large_host`, and `Control.AListenerIsClosedForWhatItLeavesUnreadAndNotForOneLargeBatch`.
