# Removing a service drops what its backend has not read

**Found by** a model developer.

**How it showed.** A visitor had sent 200 kB and ended its stream. After `service remove`, the slow backend got 5,672 bytes.

**Cause.** A host that stops waits for its backends to read, until its drain's deadline. A removal does not. See [how a session ends](../../one-way-to-end.md).

**Fix.** A service that ends hands its sessions to the host's `Leftovers`. They say goodbye at once, and each lasts until its backends have read or closed. A host that stops waits for them too.
The same now holds where a `reload` brings later keys.

A revocation still wins. If the service is added again, its list applies to the leftovers.

A model tester found three faults in the first version, each from a leftover that had lost sight of its owner:

| Fault | Now |
|---|---|
| A further loop takes a service that becomes private for a removed public one, so strangers' uploads went on | Its leftovers there are barred |
| After a `restart`, a shut gate did not stop the 256 KiB that were in the kernel, though their client had been revoked | A process that is replaced drops its leftovers |
| A waiting visitor was offered to a library's listener that had gone, which stopped the node | It is reset |

| Option | Why not |
|---|---|
| Drain the service, as a host that stops does | It would go on publishing and answering for as long as a backend did not read. A removed service must vanish |
| Put all the bytes into the kernel, and close | The kernel gives up on a closed socket whose reader has paused, and a reset discards them |

These were reasoned, and not built.

**What is left, on purpose.** The bytes are still dropped if the service has a list of clients and other hosts, and for any service once its process has been replaced. Nothing would be left to hear of a revocation there,
and an operator whose `revoke` was unconfirmed may remove the service for that very reason.

**Test.** `test_removal.py`.
