# An interactive shell under `run` kept the terminal

**Found by** a model tester who tried the fixes.

**How it showed.** An ordinary user's script ran `run -- bash -i`, and could not read from its terminal
afterwards. `dash -i` also exited with status 2.

**Cause.** Such a user's program has process ids of its own, in which the caller's process group has no number.
A shell takes the terminal, and at its exit cannot name the group to give it back to.

**Fix.** If `run` began in the foreground, and the terminal is left with the ended program's group or an empty
one, `run` takes it back.

That left `dash` reporting its failed attempt, and exiting with 2. It knows the caller's group as 0, and the kernel refuses that number. So a seccomp filter
hands each `tcsetpgrp` to `run`, which answers a request for group 0 with success and lets all others go on (`TerminalReturn`). It does not give the terminal back
at that moment, since a shell asks the same before `exec vim`, and vim would then be in the background.

Three more faults showed at a real terminal:

- `run -- bash -i &` took the terminal from the user's own shell, which then logged out. A shell waits until the foreground's group is its own, and inside both are 0.
  So `run` holds the first `tcsetpgrp` until its job is in the foreground. Later ones cannot be judged that way, since a group inside then has the terminal.
- After Ctrl-C, `run -- cat` said that not all was delivered. If the program died first, that signal ended the wait for the program, and SIGCHLD the wait for delivery.
  Now only SIGCHLD ends the first, and takes the signals that are pending. Deferring it by a turn of the loop was not enough: an older SIGCHLD can find the program dead.
- Ctrl-Z hung the terminal if the program had a group of its own, as after a shell's `exec vim`: it stopped, and `run` did not. Now `run` stops with it, as `sudo` does.

**Considered.** A process group inside would satisfy `dash`, but would take the terminal from the rest of a
pipeline, as in `run ... | less`, and Ctrl-C from a calling script. The caller's own group can have no number inside, since a
group is numbered only in its founder's namespaces. And without process ids of its own, an ordinary user gets no `/proc`
but the machine's, which shows its addresses.

A pseudo-terminal is the usual cure, and was not built. `run` cannot know whether a program wants the keyboard, so it would have to read it for every one: that takes
the keys from `less` in a pipeline, and swallows what is typed ahead. Ctrl-Z and the window's size would need relaying too.

**Cost.** Only for an ordinary user at a terminal: a turn of `run`'s loop for each change of job, and no program inside can intercept system calls itself, since the kernel allows one such
listener. For the same reason `dash` still exits with 2 in a container whose manager has one.
A filter without a listener cannot stand in, since the group is behind a pointer, which no filter can follow. 0.5.0 has no new idea for it. `test_dash_exits_with_its_own_status_where_calls_are_already_intercepted` is expected to fail.

**Test.** `test_enclosure_surroundings.py::test_the_caller_has_its_terminal_after_an_interactive_shell`, and
the four tests after it.
