# In `browse`, a form arrived twice if the client was restarted

**Found by** a model tester for clients.

**How it showed.** The client was killed while a payment waited for its answer, or stopped during a tip's upload, and was back within 30 s.
The backend had the form twice, and the page said only "Paid" or "Received".

**Cause.** A browser repeats any request whose connection ends before a response. Only the client made the page that prevents that, so the page died with it.
The window's door passed the reset on, and then kept the browser's repeat waiting for the next client. After SIGTERM the page was written, but the client ended with the upload unread, and a reset overtook it.

**Fix.** `BrowserPipes`, in the window's own process, follows each exchange, and decides how the browser's connection ends. It is the same code on Windows.

| When the client goes | The browser gets |
|---|---|
| A request has been passed on, with no response or a part of a head | `in_doubt`, or `incomplete` if its body had not all been taken |
| The response is whole, and the browser is still sending | That response. The rest is discarded until it closes |
| The response is cut | A reset, once it has sent nothing for 2 s. Chromium reads nothing before it has sent all |
| A tunnel of TLS | 18 kB that are no record. Neither browser repeats a request after an error of TLS |
| Nothing has been taken | A clean end, so it may send that to the next client |

**The same kind.** Over `https://` both browsers sent the form twice too, and that is mended by the fourth row.
A browser that is set to the client's own HTTP proxy repeats at once, and finds the port closed: one form arrived in each of 8 runs (both browsers, SIGKILL and SIGTERM, 3 bytes and 50 MB).
A forward and `run` carry any protocol, so they can only reset. A browser behind them may repeat, as on any network, and `docs/errors.md` now says so.

**Considered.** To refuse the browser's next connection would hit other requests, and miss a repeat on a connection that is already open. To recognise a repeat by its head cannot tell it from a second press of the button.

**Cost.** A `GET` that a killed client loses shows `in_doubt`, where the browser used to fetch it again. So does a request that the client had not yet sent, since the window cannot know.
A site that answers with success before it has read an upload, and then breaks off, has its answer shown: the reset that told of the loss made the browser repeat.

**Test.** `test_browse_restarts.py`, with both browsers: all five cases sent the form twice on 0.5.0. `BrowserPipesTest.*` has each row.
