# Names in a form were not made harmless

**Found by** the model tester for connectors.

**How it showed.** `C:\Users\Sender\report.pdf` was stored as `C_UsersSenderreport.pdf`, with the sender's
user name. A control character in a name failed the whole form.

**Cause.** A part's head was read by HTTP's rules, in which a backslash escapes and control characters are
forbidden. Browsers and curl send both as they are.

**Fix.** Backslashes are kept (see [receive-drops-parts](receive-drops-parts.md)), so `safe_name` drops the
folders. Control characters become `_` before Beast sees the head.

**Cost.** None.

**Test.** `test_receive.py::test_names_in_a_form_are_made_harmless`.
