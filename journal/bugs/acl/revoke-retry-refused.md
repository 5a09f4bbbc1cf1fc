# A revocation that met a full disk could not be repeated, and the client came back

**Found by** the model testers for privacy and for the operator's tools.

**How it showed.** The second `revoke` said that there was no such client, `status` was healthy, and the next
reload let the client in.

**Cause.** Memory and the file both owned the list. A failed write was forgotten, and a reload believed the
file.

**Fix.** `SavedFile` repeats a failed write until it works. The new `Guests` remembers who is on the way out,
strikes them from whatever a reload reads, lets `revoke` be repeated, makes the host unhealthy meanwhile, and
outlives a service that is removed.

**Tried, or wrongly guessed.** Refusing every reload while the list is unsaved was the first idea. It would
block the very edits that shut others out.

**Cost.** A host that is killed while its disk still refuses comes back with the old list. `revoke` fails and
says so. [For a full disk that has since been fixed](killed-on-full-disk-readmits.md).

**Test.** `test_client_lists.py::test_a_revocation_that_met_a_full_disk_holds_and_is_stored_later` and
`::test_a_revocation_that_is_not_stored_outlasts_its_service`.
