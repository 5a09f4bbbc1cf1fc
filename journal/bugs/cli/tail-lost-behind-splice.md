# A stream's end was lost behind `run`, a forward or a published port

**Found by** the model tester who followed leads at the edge.

**How it showed.** 14 of 20 streams with a paused reader were cut, five of them after `connect` had exited 0.

**Cause.** `Splice` closed both sockets with bytes unsent, as in [the daemons](../session/paused-reader-loses-tail.md).
Behind `run --publish`, the host's receipt also covered only `run`, and not its program.

**Fix.** A splice ends only when both sides have acknowledged everything. For the receipt, a host waits until
a local backend has read the bytes, and `host_pipe` makes reading mean something: it passes on the program's
end only when the program has all that was read, and after that it peeks, and takes bytes off the socket only
once the program has them.

**Considered, and wrong guesses.** Holding back the program's end until the visitor's would hang every
protocol that ends its answer by closing. Always leaving one byte unread makes the socket readable for ever.
Handing the program's socket to the host would be exact, but works only over `unix:`, and the host would have
to know that its backend is `run`.
After the fix the tester's script still cut some downloads of 3 MB. I blamed the door's socket, but the orphan was
the script's own backend, which closed with more unsent than the path holds. With that kept open, 0 of 20
streams are cut, and 7 of 20 without the fix.

**Cost.** After a published program has ended its own direction, an upload goes 64 KiB at a time. If it stalls
with bytes owed, the visitor sees that end late.

**Test.** `test_local_ports.py::test_a_paused_reader_keeps_its_sender[forward]` and
`test_a_receipt_covers_the_program_behind_a_published_port`.
