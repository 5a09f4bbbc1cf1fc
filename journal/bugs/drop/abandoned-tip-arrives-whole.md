# A file that its source had abandoned arrived whole

**Found by** a model tester.

**How it showed.** The window was closed at 6%, and all 1.2 MB was stored 11 s later.

**Cause.** The whole request was in the sockets of the door and the client by then, and the browser's hang-up travels behind it.

**Fix.** The page already asks twice a second how much has arrived. A file from such a page is now kept only if it has asked within 2 s, or asks again within 75 s. A full drop refuses those questions, so the script then sends a `HEAD`, which always has a place. Looking for the hang-up alone was rejected, since it is behind every later file, and cannot say which had arrived in time. A beacon on closing was too: a browser that quits need not send it.

**Cost.** A file that arrives just as its source loses the line is not kept, and the page says to send it again. With scripts off nothing stops a file, and the page says so.

**Test.** `test_tip_endings.py::test_closing_the_page_stops_a_file_that_is_on_its_way`, which failed without the fix.
