# A list of clients from a backup revoked those allowed since, on every host

**Found by** a model tester.

**How it showed.** Before the release, a standby's `NAME.clients` was restored, as its error advised. The serving host then refused a newer client.

**Cause.** This release's rule that a key which leaves the lists is revoked took an old copy for an edit. [A missing file](lost-list-revokes-everyone.md) had been excepted, but that was only one case of it.

**Fix.** Only an edit is a word, and an edited file has no checksum. Any other file revokes nobody, and the log says how many clients it lacks. `revoke` now stores its record before the list, so a crash between them loses nothing.

**Left.** A backup of a file that a person had edited still passes for an edit, which a model tester then showed. Such a copy has the very bytes of an edit that deletes the newer clients, which must revoke them.
To tell them apart the host would have to mark each edit that it applies. A checksum would race with the next edit, and make a script's next one pass for damage.
A comment would stay in the editor's buffer, so that a line which was added and deleted again would revoke nobody. The present error shuts clients out, and `allow` mends it.

**Test.** `test_a_list_from_a_backup_revokes_nobody_who_was_allowed_since`.

**In 0.5.0** [only `revoke` travels](../../only-revoke-travels.md), so an edit and a copy need not be told apart. The test has both.
