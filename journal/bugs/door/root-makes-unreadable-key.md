# Root made keys that the client could not read

**Found by** a model tester for clients.

**How it showed.** Root ran `client key` on the packaged client's folder. It printed a key, and every visit was
`key_missing`.

**Cause.** The file was root's, and for its owner alone.

**Fix.** `client key`, `service key` and `authority init`, when root runs them, make their files as the state
folder's owner.

**Considered, and wrong guesses.** Changing the owner afterwards would have root follow links in a folder that
another user controls.

**Cost.** A `keys/` folder that root made earlier must be given to its user, or these commands fail.

**Test.** `test_local_users.py::test_keys_that_root_makes_in_a_users_folder_are_that_users`.
