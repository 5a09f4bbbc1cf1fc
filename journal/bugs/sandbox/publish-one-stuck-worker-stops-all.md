# Behind `run --publish`, one stuck `SO_REUSEPORT` worker stops the whole server

**Found by** a model tester. It is open, and 0.4.0 has it.

**How it shows.** Of four listeners on one port, one accepted nothing. About 30 of 200 visits were served, and the rest were confirmed and hung. Straight behind a host, 194 were served.
With four workers that were well, a crowd of 300 took 12 s, and not 1 s.

**Cause.** `run` [dials one visitor at a time](publish-overflows-backlog.md), with no time limit. A dial that the kernel gives to the full listener is dropped, and so is each repeat, which has the same ports.
And the kernel names only one listener of the group when it is asked for room. If that is the full one, nobody is dialled.

**No fix was tried.** It would take dialling again from a new port, and dialling while the backlog looks full. That could take the places that are [kept for deferred connections](publish-deferred-accept-hangs.md).

**Test.** `test_published_ports.py::test_one_stuck_worker_of_a_published_server_holds_up_only_its_own_backlog`, which is expected to fail.
