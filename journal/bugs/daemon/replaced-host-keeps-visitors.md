# A host that stood by went on taking its returning visitors

**Found by** the model tester for histories of requests.

**How it showed.** After `--take-over`, every new connection of a visitor who had been to the first host still
went there, so two backends took writes.

**Cause.** Standing by dropped the points and stopped the publisher, and told the sessions nothing. Stopping
was a separate branch that did tell them. A yielding host also took new hellos, though its `status` said that
it stood by.

**Fix.** There is one way to wind down, `Service::follow_role` with `Sessions::set_closed`, for stopping and
for every role but serving. Hellos get gone, sessions get Drain, and an awaited Open gets Reset, which the
client repeats elsewhere with its bytes.

**Tried, or wrongly guessed.** Drain alone, as the report suggested, leaves out a client that never receives
it because its circuit is silent. So the host enforces it too.

**Cost.** While a yielding host's descriptor is still listed, visitors wait a few seconds for the other's,
where they used to be served.

**Test.** `test_winding_down.py::test_a_host_that_stands_by_takes_no_returning_visitor`.
