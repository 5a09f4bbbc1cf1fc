# A service stayed `busy` after its backend's name had moved

**Found by** the model tester for overload.

**How it showed.** None of 35 visits in 100 s was served.

**Cause.** That of [moved-backend-never-found](moved-backend-never-found.md).

**Fix.** The same.

**Cost.** As there.

**Test.** `test_backends.py::test_a_backend_whose_old_address_is_silent_is_found_at_its_new_one`.
