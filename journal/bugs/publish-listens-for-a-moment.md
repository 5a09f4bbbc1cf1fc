# `run --publish` listened for a moment before its program did

**Found by** a model's review of a test that failed once in 21 runs. 0.4.0 has it too.

**How it showed.** A caller who came just as `run` started was connected, and then reset.

**Cause.** `run` took the port by listening, and only then saw that its program did not.

**Fix.** It takes the port by binding alone.

**Test.** `test_published_ports.py::test_a_published_port_never_listens_if_its_program_does_not`. It failed in 20 runs of 20 without the fix.
