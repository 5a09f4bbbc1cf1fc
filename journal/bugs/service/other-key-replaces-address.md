# A wrongly restored key changed a service's address in silence

**Found by** the model tester for the operator's tools.

**How it showed.** With another service's key in `keys/`, the host was healthy at another address, and
overwrote its note of the old one.

**Cause.** The note was read only when the key was missing.

**Fix.** A start, a reload, `service add` and `service key` compare the key with the note. An `address` in the
configuration outranks the note.

**Cost.** Changing a key on purpose now means deleting `addresses/NAME`, as the message says.

**Test.** `test_host_settings.py::test_another_services_key_is_not_taken_for_the_lost_one`.
