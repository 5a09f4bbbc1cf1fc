# `receive` confirmed a file and stored other bytes

**Found by** the model tester for connectors.

**How it showed.** Uploads in base64, quoted-printable or `Transfer-Encoding: gzip, chunked` got 200, and the
coded bytes were stored.

**Cause.** No coding was looked at but a final `chunked`.

**Fix.** One check, for the request and for each part, refuses with 415 any coding that is not undone. That
includes `Content-Encoding`, which nobody had reported.

**Considered, and wrong guesses.** Decoding would put a decompressor in front of strangers, for codings that
RFC 7578 deprecates.

**Cost.** Such uploads fail, where they were recoverable by hand.

**Test.** `test_receive.py::test_a_coded_upload_is_refused`.
