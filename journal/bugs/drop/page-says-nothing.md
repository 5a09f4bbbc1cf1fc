# The drop's page said nothing when it was full, and hung if a file had shrunk

**Found by** a model tester.

**How it showed.** With 128 other visitors, "Sending…" went and no word took its place. In Firefox, a file that had shrunk or moved since it was chosen stayed at 99% or 0% for good. A file over the limit was refused without naming it.

**Cause.** The script showed only a refusal's headings, and the 503 is plain text. Firefox states a file's old length, and sends less.

**Fix.** The script shows plain text too, and names the limit. It reads each file's last byte before it sends, and again whenever progress stands still.

**Test.** `test_tip_endings.py::test_the_page_says_that_a_file_has_changed_or_that_the_drop_is_full`, in Chromium, which failed without the fix. Firefox was tried by the finder's scripts.
