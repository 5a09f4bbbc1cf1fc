# A transport that hung at a restart was waited for without end

**Found by** a reading of the code, and shown by the model tester for privacy.

**How it showed.** After the transport was killed and its next start hung, no third start came. A reading added
that for up to a second after a transport's death, a bridge's arguments went to its old port, which another user
could take.

**Cause.** Only the first start had a time limit, and a death was noticed only once a second.

**Fix.** Every start has 30 s. `Transport::method` asks whether the process is alive before it gives the port.

**Cost.** None. A dial through a transport still has 4 s, as the guide says, which is too short for Snowflake.

**Test.** `TransportTest.ALaterStartThatHangsIsGivenUp`, `TransportTest.OffersNoPortOnceItsProgramHasEnded`.
