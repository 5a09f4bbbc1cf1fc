# A visit with early data fails while a healthy host restarts

**Found by** a model tester. It is open, breaks H20, and 0.4.0 has it.

**How it shows.** With `--early-data` and links of 80 ms, a first visit that begins within about 0.15 s of the hand-over gets `rendezvous_failed`. Its request has not reached the backend.
In six restarts that was 4 visits of 512, and none of 503 without the setting.

**Cause.** A host takes its early key back only as it stops serving, so its points give the key out for one more trip. A visitor who takes it is bound to that run, which takes no new session.
The next run must refuse it, since it cannot know that the request did not arrive.

**What failed.** For 3 s a draining host stayed, and took hellos that followed with its own stamp. Then 3 visits of 1,409 failed, against 2 of 509 before.
The [patch](early-visit-fails-in-restart.patch) applies to 7d303823. Why it falls short was not traced. The old process may stand by before it drains, which the patch does not cover, or the visitor may not ask it again.

**Not tried.** Take the key back a few seconds before the hand-over. Or let the old run give a sealed promise that it has not taken that claim and never will, which would free the visitor.

**Test.** `test_winding_down.py::test_a_visit_with_early_data_outlives_a_hand_over`, which is expected to fail. It stops a host beside a standby, where a slow link makes the window wide.
