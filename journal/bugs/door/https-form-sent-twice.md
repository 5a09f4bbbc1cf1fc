# In `browse`, a form over `https://` was sent twice if the server's worker died

**Found by** a model tester.

**How it showed.** One click on Pay gave two payments and "Paid", in Firefox and Chromium, 3 times of 3 each.

**Cause.** A dead worker's socket ends cleanly, and only a reset got the false TLS record that keeps a browser from trying again.

**Fix.** A clean end gets it too, unless the server has sent over 100 bytes since the browser last sent any: a response may run up to the end, and would then be called broken.

**Open.** A server that sends TLS's own closing alert with no response, or other HTTP/2 streams' data behind the form, still gets it twice. The records are encrypted, so the door cannot tell either from a response. [An attempt failed](https-form-sent-twice-after-alert.md).

**Cost.** Another model tester timed GETs to cross a server's closing of an idle connection: 7 of 8 now fail, where the browser had asked again. The door cannot tell a GET from a form. Such an end comes sooner than a round trip, but a guess from delay would let forms through again, so the worse bug stays fixed.

**Test.** `BrowserPipesTest.SoDoesOneWhoseServerEndsWithNoAnswer`, which failed without the fix.
