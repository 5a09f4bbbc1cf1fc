# A visit with early data failed while a healthy host restarted

**Found by** a model tester. It broke H20, and 0.4.0 has it.

**How it shows.** With `--early-data` and links of 80 ms, a first visit that begins within about 0.15 s of the hand-over gets `rendezvous_failed`. Its request has not reached the backend.
In six restarts that was 4 visits of 512, and none of 503 without the setting.

**Cause.** A host takes its early key back only as it stops serving, so its points give the key out for one more trip. A visitor who takes it is bound to that run, which takes no new session.
The next run must refuse it, since it cannot know that the request did not arrive.

**What failed.** For 3 s a draining host stayed, and took hellos that followed with its own stamp. Then 3 visits of 1,409 failed, against 2 of 509 before.
The [patch](early-visit-fails-in-restart.patch) applies to 7d303823. Why it falls short was not traced. The old process may stand by before it drains, which the patch does not cover, or the visitor may not ask it again.

**Fix.** The old run frees the visitor, and needs no new message for it. Early data is sealed to the first hello, and a host takes a hello once. So a sealed refusal of that hello, before any join, proves that the request was not read.
A host that stood by already gave one. One that is leaving now does too, where it used to leave the answer to its point, which can lie. The visit then starts its attempts over, since other instances have refused the hellos that followed.

The test failed 2 runs of 2 with 0.4.1, and none of 20 now. Through six restarts on links of 80 ms, 1 visit of 702 failed with 0.4.1, and none of 703 now, or of 701 that rode. No request arrived twice.

To take the key back some seconds earlier would slow every restart, and would not help a take-over, which comes unannounced.

**Left.** Both ends need 0.5.0 and the start of `steady`. A [ride](../../ride.md) is not freed, since a seat can forge the refusal of a blind hello. But by reading, a ride sends no early data: its one seat does not second the descriptor in time.

**Tests.** `test_winding_down.py::test_a_visit_with_early_data_outlives_a_hand_over` stops a host beside a standby, where a slow link makes the window wide.
