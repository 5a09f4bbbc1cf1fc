# `receive` answered 200 to an upload that it never read

**Found by** the model tester for connectors.

**How it showed.** `curl -X post` or `-X PATCH` with a file exited 0, and nothing was stored.

**Cause.** Every method but `POST` and `PUT` was given the form's page.

**Fix.** The page is for `GET` and `HEAD` with no body. Anything else gets 501. A `GET` with a body was the
same mistake, and so was a form sent with `PUT`, whose envelope was stored as a file: it is now read as a
form.

**Cost.** None.

**Test.** `test_receive.py::test_an_upload_by_another_method_is_refused`.
