# A host's loops gave way to each other

**Found by** a model tester.

**How it showed.** Each time its backend restarted, a lone host with four loops logged a dozen warnings of "another host that has the same key". Each loop also dismissed its sessions.

**Cause.** A loop that found the backend down ranked below those that it still believed well.

**Fix.** The loops of one process always share, whatever their priorities. They know each other by whole instance ids, so a replacement with a bad backend still yields to the old process.
One verdict for all loops would not have been enough, since each hears of the others' by a knock, a moment later.
The old process of a `restart` gave the same warning about the new one, and no longer does.

**Test.** `test_loops.py::test_loops_do_not_give_way_to_each_other_when_their_backend_stops`.
