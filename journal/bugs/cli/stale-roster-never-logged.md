# A relay never logged that its roster had stopped

**Found by** the second model tester for operators' tools.

**How it showed.** With the authorities down, `status` said "the newest roster is 94 s old", and the log only "started". A host that waited for its guards
logged that anew each minute, each time with a false "no longer so".

**Cause.** A trouble is logged when two looks in a row find the same text, and these texts count seconds or minutes.

**Fix.** Times are left out when texts are compared.

**Considered.** Leaving out every number would take the troubles of ports 80 and 81, or of two services, for one.

**Cost.** None.

**Test.** `test_operators.py::test_a_trouble_that_counts_seconds_is_logged_once`.

The same tester saw each new bridge warn that others could read a key. It had made `keys/in-use` open to all, as a mere parent of the transport's
folder; no key was readable. It is private now: `test_bridge_keys.py::test_a_new_bridge_keeps_its_keys_from_other_users`.
