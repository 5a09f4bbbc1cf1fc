# `restart` dropped an added service

**Found by** a model tester.

**How it showed.** The configuration had gained a service with the name of one that was added with `--key`. `restart` exited 0, and the added address was gone.

**Cause.** The new process took the same name for the same service.

**Fix.** It compares the keys, and fails as a reload does.

**Test.** `test_replaced_process.py::test_a_restart_gives_no_added_services_name_to_another` failed without the fix.
