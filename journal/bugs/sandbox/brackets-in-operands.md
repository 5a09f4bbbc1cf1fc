# `run` and `share` rewrote an argument in square brackets

**Found by** a model tester for clients.

**How it showed.** `run -- curl -d '[{"id":1}]'` posted `{"id":1}` and exited 0. `share '[draft]'` shared `draft`.

**Cause.** CLI11 reads `[a,b]` as a list wherever an option takes any number of words, and has no setting against it.

**Fix.** Such a word gets a NUL, which no argument can hold, while CLI11 has it.

**Cost.** None.

**Test.** `test_run.py::test_a_program_gets_its_arguments_as_they_were_given`.
