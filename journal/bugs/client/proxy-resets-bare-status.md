# The HTTP proxy reset on `HTTP/1.1 200`

**Found by** the model tester who followed leads at the edge.

**How it showed.** A status line with no space after the code worked through SOCKS, and was reset through the
HTTP proxy.

**Cause.** Beast asks for the space, as the RFC does.

**Fix.** It is added where bare line feeds are mended.

**Cost.** None.

**Test.** `HttpProxy.AStatusNeedsNoSpaceAfterIt`.
