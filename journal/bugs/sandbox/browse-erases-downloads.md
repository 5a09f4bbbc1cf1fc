# `browse` saved a download unasked, where it was erased with the window

**Found by** a model tester for clients.

**How it showed.** Firefox and Chromium took a file from `share`, which logged "sent". No other program could see the file, and it was gone once the window closed.

**Cause.** Both save in `~/Downloads` unasked, and their home is the throwaway folder.

**Fix.** Both are set to ask, starting in the user's real home. Nothing is written there until the user agrees.

**What failed.** With `useDownloadDir` off and no more, Firefox still put a PDF in its own folder, and showed it.

**Cost.** A dialog for each download. Its "Home" and "Desktop" are still the browser's own, as the guide says.

**Test.** `test_browse_leftovers.py::test_a_browser_is_set_to_ask_where_a_download_goes` checks the settings. The dialogs need a display, and were tried in both browsers under Xvfb.
