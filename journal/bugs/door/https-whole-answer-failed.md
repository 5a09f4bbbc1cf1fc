# In `browse`, whole answers over `https://` failed

**Found by** a model tester, before any release had it.

**How it showed.** The request took effect and the page saw an error, if the server closed behind one of these:

- a body of 2 bytes in a record of its own
- an answer of under about 55 bytes that ran up to a closing alert
- an answer that ran up to the end, after an upload of 16 bytes

**Cause.** [An attempt to stop repeated forms](https-form-sent-twice-after-alert.md) told alerts and HTTP/2 by the records' sizes. Data can have any size.

**Fix.** That attempt is undone, so the door holds and drops no record.

**Cost.** Forms are repeated as in 0.5.0.

**Open.** As in 0.5.0, an answer of up to 100 bytes with TLS's own, with no length and no closing alert, passes for none and fails. `test_a_tiny_answer_may_run_up_to_an_end_with_no_alert` is expected to fail.

**Test.** `test_browse_tls_forms.py::test_no_answer_is_taken_for_a_record_of_another_kind`, whose three cases failed without the fix.
