# `run` exits 1 though its program sent a lost request again

**Found by** a model tester who tried the fixes.

**How it showed.** A server closed an idle connection while wget's next request was on its way. wget read the end, asked again on a new
connection, and exited 0. `run` exited 1. It is new with [the rule of receipts](run-exits-0-after-greeting.md).

**Cause.** The request really was lost, and these two histories look alike:

1. A program writes a request, reads the service's end, closes, and sends the request again.
2. A program writes a message, reads the service's end, closes, and takes the message for delivered.

**Tried.** Counting a program as told while it has the connection open passed the first if it was slow to close, and exited 0 for the second. The same tester reported that as
lost data.

**Built, and removed.** The histories differ later: in the first, the same bytes go out again. So a loss was forgiven if the service had answered on that connection before,
and the program began a new one with exactly what it had written since the service last spoke, under 16 KiB, and was answered. That cured plain `wget -r`, but not TLS.

A new tester got exit 0 with data lost in two ways:

- One answered `INCR` pardoned three lost ones. Pardoning one for one would mend that.
- A program wrote 100 kB that was never read, the service said "bye", and only the program's later `PING` was repeated. The rule took an answer for a receipt for all before it.
  To mend that, `run` would have to ask for a receipt at each answer, and a question [holds up what follows it](run-fails-on-pooled-connection.md).

**Fix.** With [confirmed offsets](../../confirmed-offsets.md) `run` knows where the lost bytes begin, and both faults of that attempt go. If all before a request was confirmed,
the service has ended, and a new connection to the same port begins with the same first write, that one loss becomes a doubt, and `run` exits 121. It is never a success:
a second `INCR` looks like a repeat of the first. Under TLS any new connection counts.

**Mended again.** Comparing first writes was wrong both ways. A retry in other pieces, or on a pooled connection, exited 1. And a lost upload became a doubt when the next one
had the same head and another body. Now a request is all that was written since the service last spoke. Its first 16 KiB and its size are compared, on any connection to that port,
and the repeat must begin after the close and be confirmed itself.

Under TLS, a retry on a connection that was already open still exited 1. There a request of just the same size now counts, less any closing alert. So another request of that size makes a loss a doubt too.

**Left.** A retry of another size there, as HTTP/2's can be, exits 1. Its first try really was lost, and to count any record as a repeat would hide most losses. 0.5.0 has no new idea for it.
`test_a_shorter_tls_retry_on_an_open_connection_is_a_doubt` is expected to fail.

**Test.** `test_run_retries.py::test_a_retry_is_known_by_its_bytes`, `test_run_is_in_doubt_if_its_program_repeats_a_request_that_met_a_close`, `test_a_later_request_does_not_make_up_for_lost_ones`
and `test_a_services_end_does_not_tell_a_program_of_a_loss`.
