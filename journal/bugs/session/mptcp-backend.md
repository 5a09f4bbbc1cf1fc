# No bug: a backend that listens with MPTCP

**Found by** a model tester, by reading.

**The suspicion.** A subflow passes its bytes on to the MPTCP socket at once, so its empty queue would look like a backend that has read.

**Why it is none.** A host dials with plain TCP. For such a caller Linux's `mptcp_stream_accept` gives a plain TCP socket, whose queue is the one that the backend reads.
And a socket that the kernel does not list counts as unseen, never as read. This is from the kernel's source, and was not run with MPTCP on.
It does not cover a host that is itself forced to dial with MPTCP, as by `mptcpize`.

**Test.** `SocketPipe.AReaderThatCannotBeAskedAboutIsUnseen` shows the second half.
