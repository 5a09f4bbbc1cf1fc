# A client called a service busy that had said no such thing

**Found by** a model tester, by reading.

**How it showed.** A connection that had waited 29 s on a live session was told `busy`, with a time to retry. On a thin line that befell an idle host. One that had waited 25 s in all, and was then held for a moment
for the directories' word, was told `no_quorum` though no lookup had failed.

**Cause.** Three files gave a call's error, each with its own guess at what the wait meant.

**Fix.** One function does, from one record of what was seen. A wait that nothing explains is a `timeout`, which says that the service was reached. `no_quorum` takes a lookup that failed.

**Left.** The wait itself, behind a transfer on a thin line, is a known issue.

**Tests.** `CallVerdict.*`. `test_an_upload_over_a_thin_line_leaves_its_visitor_an_answer` expected that `busy`, which stood for a session that was alive after 29 s. It now expects `timeout`, and checks those two facts itself.
