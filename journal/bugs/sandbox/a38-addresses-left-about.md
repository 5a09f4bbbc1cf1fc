# Addresses were left about

**Found by** a reading of the code, and shown by the model tester for privacy.

**How it showed.** Inside `run`, `/proc/1/net` gave the machine's addresses. `addresses/NAME` named a service
after it was removed and its key erased. A visitor could measure the free disk of `receive`.

**Cause.** `run` kept the machine's `/proc`, and its `/sys`, which has the hardware addresses. Nothing ever
cleared a host's note of an address.

**Fix.** `run` has its own `/proc` and `/sys`: see
[run-reaches-run-through-proc](run-reaches-run-through-proc.md). A host empties a service's note when it stops
hosting it, and at a start empties each note that has neither a service nor a key. The empty file still says
that the name had an address, so a lost key is not replaced in silence. `receive` no longer tells its free
space.

**Considered, and wrong guesses.** A hash in place of the address would let whoever seizes the disk confirm a
guess, and addresses are public. For the unit, see
[a38-run-unit](../project/a38-run-unit.md).

**Cost.** A wrong key that is restored for a removed service is not noticed. Whoever erases the key of a
configured service, and never starts the host again, must erase the note too.

**Test.** `test_run_hides_machine.py::test_no_process_outside_can_be_seen_or_gone_through`,
`test_address_notes.py`.
