# After an upgrade, an open start page opened no window

**Found by** a model tester for clients.

**How it showed.** It said "It opens in a window of its own", and nothing came.

**Cause.** It ran the text of the link `/proc/self/exe`, which ends in ` (deleted)` once the file has been replaced.

**Fix.** It runs the file that is now at that path. If there is none, the page says so.

**Test.** `test_start_page.py::test_the_page_opens_a_site_after_an_upgrade`.
