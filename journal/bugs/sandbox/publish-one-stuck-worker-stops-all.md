# Behind `run --publish`, one stuck `SO_REUSEPORT` worker stops the whole server

**Found by** a model tester. 0.4.0 has it.

**How it shows.** Of four listeners on one port, one accepted nothing. About 30 of 200 visits were served, and the rest were confirmed and hung. Straight behind a host, 194 were served.
With four workers that were well, a crowd of 300 took 12 s, and not 1 s.

**Cause.** `run` [dials one visitor at a time](publish-overflows-backlog.md), with no time limit. A dial that the kernel gives to the full listener is dropped, and so is each repeat, which has the same ports.
And the kernel names only one listener of the group when it is asked for room. If that is the full one, nobody is dialled.

**Fix.** The kernel chooses among the listeners by the caller's address and port, for a question as for a SYN. So `run` draws the source port first, asks about that very caller, and draws again 5 ms later if that backlog is full.

**Considered.** Dialling blindly with a time limit needs no question, but a dial that is given up as it completes reaches the server twice.

**Left.** Those already in the stuck worker's backlog wait for it, as they would without `run`.

**Test.** `test_published_ports.py::test_one_stuck_worker_of_a_published_server_holds_up_only_its_own_backlog`.
