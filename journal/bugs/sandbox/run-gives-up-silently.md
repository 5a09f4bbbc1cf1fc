# `run` reset a moving upload, and exited 0

**Found by** the model tester for use in the field.

**How it showed.** A program sent 4 MB to a backend that read 10 kB/s, and ended. After 60 s `run` reset the
stream with 0.67 MB delivered, and said nothing.

**Cause.** The wait had a fixed limit. It also ended when the client's kernel had the bytes, and ignored
published ports.

**Fix.** `run` waits, with no limit, for each stream's receipt, and until each published answer is
acknowledged. The door's framing has a mark for the receipt, so the service need not end its own direction. If
a signal ends the wait, or a stream that the service never answered is lost in it, `run` logs that and exits 1
in place of 0. The 60 s remain only for a quiet connection that a leftover process holds.

**Considered, and wrong guesses.** Exiting 1 for every stream that is cut after the program's end would fail
good runs: a TLS client's last alert often meets a closed server. Such a cut is only logged. The mark is sent
only to a door that asks, since a 0.2.0 `run` outlives its client's upgrade and would take it for a length.

**Cost.** `run` ends one round trip later, and waits for as long as a backend stalls.

**Test.** `test_run_waiting.py::test_run_waits_for_a_slow_backend_and_tells_of_a_loss` and
`test_a_published_server_may_answer_and_end`.
