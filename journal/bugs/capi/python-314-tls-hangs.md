# On Python 3.14.8, a large message just after `start_tls` hung

**Found by** a model tester. 0.4.0 has no `start_tls`.

**How it showed.** Twelve visitors started TLS and wrote 1 MB. About half of the service's reads never returned.

**Cause.** The handshake's last record came with so much data that the reader paused the stream beneath TLS. That Python then gives the reader
TLS's transport in its place, so the resume went there, and the stream stayed paused.

**Fix.** The reader keeps to the stream beneath, as it does on earlier Pythons.

**Test.** `test_library.py::test_a_python_reader_resumes_what_it_paused_as_tls_started`, which stands in for the newer Python's call, and failed without the fix.
