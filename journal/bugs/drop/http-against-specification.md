# The HTTP proxy and `share` refused what HTTP allows

**Found by** model testers for specifications and for users. No installed program was seen to need any of it.

| Message | Got | Gets now | Rule |
|---|---|---|---|
| A blank line before a request, as some programs send after a `POST` | 400 | It is passed over | RFC 9112 2.2 |
| A space before the colon of a response's header | A reset | It is removed before the header is judged | RFC 9112 5.1 |
| `OPTIONS` for a URL with no path | `OPTIONS /` | `OPTIONS *` | RFC 9112 3.2.4 |
| A URL with an empty port | 400 | Port 80 | RFC 3986 3.2.3 |
| A whole URL, sent to `share` or `receive` | 404 | Its path | RFC 9112 3.2.2 |
| `If-None-Match` for a shared file | 200 | 304, if it is `*` | RFC 9110 13.1.2 |
| `Range` on `HEAD` | 206 | 200 | RFC 9110 14.2 |

**Cause.** They were written against programs, and not against the text. Each rule but the empty port's was read as public sources quote it.

**What stays.** `If-None-Match` with the present tag still gets the whole file. A write through a mapping can change a file and leave its tag until it is read.

**Test.** `HttpProxy.TakesABlankLineAnEmptyPortAndOptionsForAWholeServer`, `HttpProxy.ASpaceBeforeAColonIsRemovedFromAResponseBeforeItIsJudged`, and
`test_share_downloaders.py::test_whole_urls_conditions_and_a_range_on_head_are_taken_as_http_says`.

## In 0.5.0

| Message | Got | Gets now | Rule |
|---|---|---|---|
| A response with `Transfer-Encoding: gzip` and `Content-Length` | Both, cut at that length | 502 | RFC 9112 6.3 |
| `Content-Length: 2, 2`, or two such fields | As it came | One number | RFC 9110 8.6 |
| A response that is not valid HTTP | A reset, or `in_doubt` | 502 `bad_response`, unless some of it has been passed on | RFC 9112 6.3 |
| A response of HTTP/1.0 | That version | HTTP/1.1 | RFC 9112 2.3 |
| `Max-Forwards` on `TRACE` or `OPTIONS` | As it came | One less. At 0, a 501, as Squid gives | RFC 9110 7.6.2 |
| An unknown type of address in SOCKS5 | `02` | `08` | RFC 1928 6 |

The rules on both fields together, the version, `Max-Forwards` and `08` were read as public sources quote them, the first in RFC 7230's words and the third in RFC 2616's. The other two are from memory.

**What stays.** A request of HTTP/1.0 keeps its version, on purpose. As HTTP/1.1 it could draw chunks and interim responses, which the proxy would then have to undo.
