# Kept: a node with a restricted route needs room on its disk for its first start

**Found by** a model tester for disks and upgrades.

**How it showed.** A host with `--source` was upgraded on a full disk. It exited 1 with "cannot write …/indirect". Release 0.1.0 started there.

**Cause.** A folder records how it dials before it dials, so that a later start without the setting is refused.

**Considered.** Starting without the record would let the next slip dial directly, and give the host's address away. So the refusal stays, and the changelog has the step.
