# A client took an answer to finish, and then stopped

**Found by** a model tester.

**How it showed.** `run` left a slow visitor's answer to a client with `--until-unused`, and exited 121. The client stopped at once, so the loss was certain.

**Cause.** Such a client ends with its last `run`, whatever it has taken on.

**Fix.** It takes no answers, and `run` exits 1, as in 0.4.0. Staying for them would let a visitor who never reads keep it on the network.

**Test.** `test_published_ports.py::test_a_published_server_may_answer_and_end` with that flag failed without the fix.
