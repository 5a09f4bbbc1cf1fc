# Sites that were written for HTTPS broke in `browse`

**Found by** a model tester with a real site in both browsers.

**Cause.** Each browser is told to trust the site, and still goes by the URL's scheme in places. We know of no setting for either of the first two.

| How it showed | Fix | Considered |
|---|---|---|
| With `upgrade-insecure-requests`, Firefox fetched none of a page's parts | The door of `browse` removes that directive from the header | The ordinary HTTP proxy must not: its browser may also reach the Internet, where the directive guards something |
| Chromium dropped `__Host-` and `__Secure-` cookies, so no sign-in lasted | It gets them under an alias, which the door undoes | A fixed alias would let a subdomain's script set a `__Host-` cookie. One secret for all hosts would be a mark that any two sites could compare. So it is a hash of the door's secret and the host |
| `browse https://ADDRESS` showed the browser's own error | `browse` checks port 443 first, and if that is refused opens a page with a link to `http://` | Opening that link unasked would drop the TLS of a site whose port 443 is only down |

Serving every site as HTTPS, with a certificate that the profile trusts, would cure all three and what is left. It needs a TLS server in the client, and was not built.

**Cost.** An `https://` URL waits for one more visit. A restart of the client gives the door a new secret, which ends a sign-in by `__Host-` cookie in Chromium.

**Left.** The directive in a `<meta>` tag, scripts that name such a cookie in Chromium, and links to `https://`. The guide names them, and the first two are expected failures.

**Test.** `test_browse_https_sites.py`, and `BrowserHeaders.*`.

**WebSockets.** A model tester then found that Chromium sent one no `Secure` cookie, since `ws://` was not among its trusted origins, and that an alias would reach the site, since it asks inside a tunnel.
The door now accepts Chromium's tunnels to any port but 443 at once, and reads what begins with `G` as a request. A failed TLS connection to such a port is a plain close, and no 502.
