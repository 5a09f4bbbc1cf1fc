# In `browse`, Chromium sent a form 33 times if the site answered 408

**Found by** a model tester.

**How it showed.** One click on a page with 40 parts gave 33 whole requests.

**Cause.** Chromium takes a 408 on a connection that it has used before for a stale one, and tries its next. It does that on the ordinary web too, but `browse` lets it keep many more.

**Fix.** Chromium in `browse` is told 504 for a 408 to anything but GET and HEAD. Under `https://` the status cannot be seen.

**Test.** `BrowserHeaders.ChromiumGetsNoAnswerToAFormThatItWouldRepeatItFor`, and the finder's script, which failed without the fix.
