# A published server that answered and ended lost its answer's tail

**Found by** a model tester for clients.

**How it showed.** A visitor got 1.5 of 8 MB and a reset, or over `unix:` 4.6 MB and a clean end. `run` exited
0.

**Cause.** `run` waited only for its door, and dropped its published ports 2 ms after the program ended.

**Fix.** [It waits for them too](run-gives-up-silently.md), until the host has each answer and its end.

**Cost.** `run` lasts as long as its slowest visitor. One who takes nothing for 60 s is reset, and `run` says
so. My first version had no such limit, so a visitor could have kept a crashed server from being restarted.

**Test.** `test_published_ports.py::test_a_published_server_may_answer_and_end`.
