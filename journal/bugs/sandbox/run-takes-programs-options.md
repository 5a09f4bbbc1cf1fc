# Without `--`, `run` took its program's options for its own

**Found by** a model tester for clients, by reading. The second case showed while the parser was read for more of the kind.

**How it showed.** `run curl --user nobody URL` gave curl no `--user`, and for root ran it as that user. `--config` went the same way.
In every command, `--name=` took the next word for its value: with an unset variable, `share --state=$DIR a b` shared only `b`, and kept its state in `a`.

**Cause.** CLI11 looks for flags among the operands, and does not tell an empty value from none.

**Fix.** `run`'s flags end at its first operand, as those of `env` and `sudo` do. A last `=` is hidden from CLI11, as [a bracket](brackets-in-operands.md) is.

**Cost.** A command that has `run`'s options, or `--`, after the program's name now gives them to the program. No guide had one.

**Test.** `test_run.py::test_what_follows_the_programs_name_is_the_programs`, and a case of `test_commands.py::test_a_mistake_gets_one_line_that_names_it`.
