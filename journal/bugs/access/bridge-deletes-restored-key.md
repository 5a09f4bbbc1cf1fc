# A bridge deleted the transport key that had just been restored

**Found by** a model tester who tried the fixes.

**How it showed.** A bridge of 0.2.0 was restored from `keys/` alone, and warned that its transport's key was
missing. The operator restored `transport/` too. The next start deleted it, and the old line stayed dead.

**Cause.** The move that [bridge-restored-loses-line](bridge-restored-loses-line.md) added skipped each file
that `keys/transport/` already had, and then removed the old folder. The first start had made a new key there.

**Fix.** The files of `transport/` win. A different file in their way is kept as `NAME.replaced-NUMBER`, with a
warning. If both names lead to one folder, nothing is moved or removed.

**Cost.** After a return to 0.2.0 and a second upgrade, the line is the one that 0.2.0 printed last.

**Test.** `test_bridge_keys.py::test_a_transport_folder_that_is_restored_late_is_used_and_no_key_is_lost`,
`test_a_transport_folder_that_is_linked_into_the_keys_stays`.
