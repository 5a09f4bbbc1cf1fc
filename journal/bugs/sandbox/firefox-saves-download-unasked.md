# In `browse`, Firefox still saved some downloads unasked, where they were erased

**Found by** a model tester for clients, after [the first fix](browse-erases-downloads.md).

**How it showed.** A PDF that was sent as `application/force-download`, or a WebP as `application/octet-stream`, went to the throwaway folder with no dialog.

**Cause.** Firefox saves a file that it can show, and opens it from there. The setting that makes it ask covers only a response that says `attachment`.

**Fix.** For Firefox, a page whose type no browser shows is given `Content-Disposition: attachment`. A script's own requests are left alone.

**Considered.** To make it ask about every PDF would turn off its viewer, and send sources to other programs. To save in the user's own folder would leave a trace unasked.

**Cost.** A PDF or video that is sent as `application/octet-stream` is now saved, and not shown. Over `https://` the headers cannot be changed, so the bug stays there.

**Test.** `BrowserHeaders.FirefoxIsToldThatADownloadIsAnAttachment`. Both files were tried in Firefox on a virtual display, before and after.
