# Visitors whom a probe could not see failed the health check

**Found by** a model tester.

**How it showed.** A backend with one worker served a steady transfer, and the host became unwell: with `--loops 4`, or if the transfer came through a port that named the backend `localhost` and not `127.0.0.1`.

**Cause.** Each loop kept its own record of what a backend did for visitors, under the backend's spelling.

**Fix.** There is one `BackendRecord` for each resolved address, which all loops, services and ports share. Each loop still sends its own probes.

**Test.** `test_health.py::test_a_probe_knows_of_*`.
