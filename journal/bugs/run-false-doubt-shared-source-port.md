# `run` exits 121 if two connections had one source port

**Found by** a model tester. It is open, and 0.4.0 has it.

**How it shows.** A program made 400 connections to 20 ports, and closed each with part of its answer unread. The backend read all, and `run` exited 121 in six runs of six. A sure loss gives 121 too.

**Cause.** The kernel reuses a source port for another destination. All are redirected to one listener, so the later one's port is translated.
`ProgramPipe` knows only the translated port, and the kernel's notice of the close names the real one.

**No fix was tried.** The real port is in the kernel's table of tracked connections, which `run` does not read. A connection's mark could carry it, but holds its user.

**Test.** `test_run_losses.py::test_run_succeeds_though_two_connections_had_one_source_port`, which is expected to fail.
