# The guide's Postfix ignored a reload, and outlived `run`

**Found by** the model tester who followed up leads at the edge.

**How it showed.** SIGHUP to `run` did nothing. After SIGTERM, Postfix's `master` went on running, and the next
start failed.

**Cause.** `run` signals only its program, which was a shell script that had forked `master`.

**Fix.** The guide runs `master` itself. And an enclosure now ends all that is left in it, even if `run` is
killed: SIGTERM, and SIGKILL five seconds later.

**Considered, and wrong guesses.** At first it did so as soon as the program ended. That would have cut a
background upload with what looks like a clean end. So unless `run` was sent SIGTERM, it waits for open
connections first.

**Cost.** A program can no longer leave a process behind, which had no network anyway. Whoever followed the old
guide must change `postfix.toml` to get reloads.

**Test.** `test_guide_servers.py`,
`test_run_hides_machine.py::test_nothing_that_the_program_started_outlives_run`.
