# An upload inside `run` was cut if its program had closed and the service paused for minutes

**Found by** a model tester who tried the fixes.

**How it showed.** A program filled its socket, closed it and exited. The backend read after 360 s, and got half and a reset. `run` exited 1.

**Cause.** The kernel gives up on a closed socket once its probes of a full window have backed off.

**Fix.** The enclosure sets `tcp_orphan_retries` higher than that count can rise.

**Cost.** None.

**Test.** `test_run_waiting.py::test_an_upload_outlasts_a_pause_after_its_program_has_closed`.
