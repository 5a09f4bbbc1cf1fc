# A node misses the loss of its interface

**Found by** a model tester.

**How it showed.** A client had two lines, and no IPv6. When the first went down it waited for silence: its stream stalled for 1.3 s, and it showed its address to a relay that it had not used.

**Cause.** Linux sends no `RTM_DELROUTE` for IPv4 routes that go with their interface, and `watch_routes` did not hear `RTMGRP_LINK`.

**Fix.** It does. That notice comes just before the routes go, which the 50 ms that `MoveWatch` lets things settle cover. The client then dialled its own guards again at once, and no other.

**Test.** `test_lost_interface.py::test_a_client_dials_its_guards_by_its_second_line_once_its_first_is_down`.
