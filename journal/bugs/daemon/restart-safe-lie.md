# `network status` called a restart safe that stopped the roster

**Found by** the model tester for operators. A later one found the same for 8 s after a colleague had exited.

**How it showed.** One authority of four had a full disk. It was listed as voting, the restart of another was
called safe, and no entry came.

**Cause.** A colleague counted as voting if it had been heard in the last 8 s and had its record. Nothing that
it sent said whether it could vote. The page and the check of motions also had a test each.

**Fix.** An authority says in its status whether it is `fit`: nothing in its record, disk or clock keeps it
from voting. `Council::ready` adds an open channel, and is the one test. That covers a wrong clock, a hung
disk and the signer of a draft too.

**Cost.** The authorities' status is version 3, which 0.2.0 ignores, so upgrade them together. A full disk
shows only at the next vote, within 8 s.

**Test.** `test_council.py::test_an_authority_with_a_full_disk_is_not_counted_as_voting`.
