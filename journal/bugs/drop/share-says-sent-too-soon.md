# `share` said "sent" with a third delivered

**Found by** the model tester for use in the field.

**How it showed.** On a 1 Mbit/s line, Ctrl-C a second after "sent" cut the file, with no warning.

**Cause.** The line was logged when the last block was in the local socket.

**Fix.** The site's pipe asks for the session's receipt. "sent" is logged, and the progress line ends, when
the stream has ended cleanly both ways with that receipt. Any other ending logs a warning.

**Considered, and wrong guesses.** The note waits for the visitor to close. But on a Unix socket a reset reads
the same, and some visitors close their half first. Draining for as long as bytes move would let a visitor
keep the address alive after Ctrl-C, so that stays at 2 s.

**Cost.** "sent" waits until the visitor has closed its end.

**Test.** `test_share.py::test_a_file_is_called_sent_only_once_the_visitor_has_it`.
