# A node misses the loss of its interface

**Found by** a model tester.

**How it showed.** A client had two lines, and no IPv6. When the first went down it waited for silence: its stream stalled for 1.3 s, and it showed its address to a relay that it had not used.

**Cause, as read.** Linux sends no `RTM_DELROUTE` for IPv4 routes that go with their interface, and `watch_routes` does not hear `RTMGRP_LINK`.

**Open.** No attempt has been made yet.

**Test.** `test_open_lost_interface.py::test_a_client_dials_its_guards_by_its_second_line_once_its_first_is_down` is expected to fail.
