# `browse https://ADDRESS` opened an empty window in Firefox

**Found by** a model tester for clients.

**How it showed.** For a site with no HTTPS, the page that points to `http://` was blank.

**Cause.** It was a `data:` URL on the command line, which Firefox does not load. Its test ran a script in Firefox's place.

**Fix.** Firefox gets the page as a file in its profile. Chromium keeps the URL, since an unconfined one opens no file.

**Test.** `test_browse_https_sites.py::test_firefox_shows_the_page_that_points_to_http`, with the real browser.
