# A service was `offline` while another instance served

**Found by** a recorded history on real processes: 2 of 416 visits near a `serve --replace`, with two relays out.

**Cause.** An early request had gone into a session whose circuit was dead. A session resumes only at its own instance, and that visit's verdict, which was true of the instance, was told as the service's.

**Fix.** The evidence says whether the directories list another instance, and the verdict is then `rendezvous_failed`. The request still fails, since it may have arrived.

**Test.** `Instances.TheLossOfASessionsOwnIsOfflineOnlyIfNoOtherIsListed`.
