# Visitors' short messages make a host pass its cap

**Found by** a model tester.

**How it showed.** 30 visitors each sent 20 lines a second to a host capped at 50 kB/s, and it sent 640 kB/s. So does 0.5.0.

**Cause, as read.** Each message is acknowledged in a cell of its own. `Metered::write` charges only its bytes, so no credit is withheld.

**Open.** No attempt has been made yet.

**Test.** `test_open_caps.py::test_visitors_short_messages_make_no_host_pass_its_cap` is expected to fail.
