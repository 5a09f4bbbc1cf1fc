# A distant backend was `refused` for 2 s after its restart

**Found by** the model tester for overload.

**How it showed.** 20 of 30 visits to a listening backend were refused.

**Cause.** The greeting used what the last dial had found, and only a probe every 2 s corrected it.

**Fix.** If the kernel cannot see the backend and it last refused, the greeting promises nothing and the
visitor's own dial decides.

**Cost.** Such a visit to a backend that is still down costs a round trip more, and a dial.

**Test.** `test_backends.py::test_a_distant_backend_is_served_as_soon_as_it_is_back`.
