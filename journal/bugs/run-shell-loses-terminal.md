# An interactive shell under `run` kept the terminal

**Found by** a model tester who tried the fixes.

**How it showed.** An ordinary user's script ran `run -- bash -i`, and could not read from its terminal
afterwards. `dash -i` also exited with status 2.

**Cause.** Such a user's program has process ids of its own, in which the caller's process group has no number.
A shell takes the terminal, and at its exit cannot name the group to give it back to.

**Fix.** If `run` began in the foreground, and the terminal is left with the ended program's group or an empty
one, `run` takes it back.

**Still open.** `dash` still reports its failed attempt, and exits with 2.

**Considered.** A process group inside would satisfy `dash`, but would take the terminal from the rest of a
pipeline, as in `run ... | less`, and Ctrl-C from a calling script. The caller's own group can have no number inside, since a
group is numbered only in its founder's namespaces. And without process ids of its own, an ordinary user gets no `/proc`
but the machine's, which shows its addresses.

**Cost.** None.

**Test.** `test_enclosure_surroundings.py::test_the_caller_has_its_terminal_after_an_interactive_shell`, and the
expected failure `test_an_interactive_dash_exits_with_its_own_status`.
