# `run --publish` listens for a moment before its program does

**Found by** a model's review of a test that failed once in 21 runs. 0.4.0 has it too.

**How it showed.** A caller who came just as `run` started was connected, and then reset.

**Cause.** `run` took the port by listening, and only then saw that its program did not.

**What failed.** Taking the port by binding alone. A model tester found that a second `run` was then not refused that port, and that neither could listen. That was worse, and was undone.

**Fix.** It still listens, but with `IP_MINTTL` 255 until it has stopped again, so a SYN in that moment is dropped. Its repeat, a second later, gets the true answer. A Unix socket is only bound.

**Tests.** `test_a_published_port_never_listens_if_its_program_does_not`, and `test_a_second_run_is_refused_a_port_before_the_first_ones_program_listens`, which fails with binding alone.
