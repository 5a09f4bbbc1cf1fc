# A host passed over `Tips.signing`, and served a new address

**Found by** the second model tester for operators' tools.

**How it showed.** For a service named `Tips`, the operator installed `keys/Tips.signing`. The host made a new identity key online, and said nothing of the file.

**Cause.** Names are read in small letters, and files' names are not.

**Fix.** No key is made while a key's file differs from the service's name only in case. The refusal says how to rename it.

**Considered.** Taking the file in any case would need a search of the folder for each service at each start, and a rule for two such files.

**Cost.** One listing of `keys/` when a key is made.

**Test.** `test_host_settings.py::test_no_key_is_made_beside_one_whose_name_has_capitals`.
