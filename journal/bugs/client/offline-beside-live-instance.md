# A service was `offline` while another instance served

**Found by** a recorded history on real processes: 2 of 416 visits near a `serve --replace`, with two relays out.

**Cause.** An early request had gone into a session whose circuit was dead. A session resumes only at its own instance, and that visit's verdict, which was true of the instance, was told as the service's.

**Fix.** The evidence says whether the directories list another instance, and the verdict is then `rendezvous_failed`. The request still fails, since it may have arrived.

**Why it cannot be served.** Take two histories. In one the path broke before the request passed. In the other it broke just after, and the backend acted on it.
The client hears the same in both, and the only process that knows has ended. So to serve the first is to repeat the second, and no request may arrive twice.
A stopping host could wait longer, but `--drain` bounds that, and a path can stay broken past any bound. A replaced process could pass its count of each session's streams to its successor.
That would need a new question on the wire, and would not help a stop. It was not built.
The sealed refusal that now frees [early data](../replica/early-visit-fails-in-restart.md) does not help, since here no message reaches the host before it ends.

**Test.** `Instances.TheLossOfASessionsOwnIsOfflineOnlyIfNoOtherIsListed`. Expected to fail: `test_winding_down.py::test_an_early_request_on_a_broken_path_outlives_its_hosts_stop`.
