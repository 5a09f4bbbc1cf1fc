# `share LINK` published the name of the link's target

**Found by** the model tester for connectors, the model tester for privacy and the model tester for use in the
field.

**How it showed.** Visitors saw the target's name, and the link's own gave 404.

**Cause.** Roots were named by their canonical paths.

**Fix.** A root has the name that was typed, in lists, titles and `Content-Disposition`. `.` and `..` still
show the folder's name, having no other.

**Cost.** None.

**Test.** `test_share.py::test_a_link_is_shared_under_its_own_name`.
