# A file that its source had abandoned arrived whole

**Found by** a model tester.

**How it showed.** The window was closed at 6%, and all 1.2 MB was stored 11 s later.

**Cause.** The whole request was in the sockets of the door and the client by then, and the browser's hang-up travels behind it.

**Fix.** The page already asks twice a second how much has arrived. A file from such a page waits, hidden, while the rest is read. It is kept when the page asks again, or 10 s after the request's end if no hang-up has followed.
The hang-up alone was rejected, since it cannot say which files had arrived in time. A beacon on closing was too: a browser that quits need not send it.

**What failed.** At first 75 s with no question cut the upload. Another model tester lost every file of a page that was still open, behind its own "Leave site?" dialog or in a frozen tab. Keeping a file at once if its page had asked within 2 s failed in 3 runs of 12, since a capped host passes on a departed visitor's bytes in one burst.

**Cost.** The receipt comes up to half a second later. A file that arrives just as its source loses the line may not be kept, and the page says to send it again. With scripts off nothing stops a file, and the page says so: `test_with_scripts_off_a_file_is_not_kept_if_its_page_was_closed` is expected to fail.

**Test.** In `test_tip_endings.py`, `test_closing_the_page_stops_a_file_that_is_on_its_way`, which failed without the fix, and `test_files_from_a_page_that_has_stopped_asking_wait_for_the_requests_end`, which failed with its first form.
