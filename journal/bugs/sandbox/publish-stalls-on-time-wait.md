# `run --publish` stalled for a second at a time, in front of a server that closes first

**Found by** a model tester for clients.

**How it showed.** With a backlog of 5 and one visitor's 128 connections, an idle server gave 22 to 29 answers a second, and a second visitor waited 6 s for each.

**Cause.** Before each dial, `run` asks the kernel for the socket that would get it. If the server had that pair of ports in `TIME_WAIT`, the answer was that stub, which passed for a listener with room. The SYN was dropped, and all dials waited for TCP to repeat it.

**Fix.** It then asks for the listener itself. The same load gave 423 a second, and 0.3 s for the second visitor.

**Cost.** If several listeners share the port, that second question may be answered for another of them.

**Test.** `Backlog.IsSeenToBeFullForACallerWhoseLastConnectionLingers`.
