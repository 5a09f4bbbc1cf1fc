# `revoke` missed a replaced process of 0.4.0

**Found by** a model tester.

**How it showed.** A host was upgraded by `--replace`, and got later keys or turned private. `revoke` exited 0, and the old process served that client until its drain ended.

**Cause.** 0.4.0 has no request that ends one service.

**Fix.** `OlderLender` judges for it, and ends its drain with two signals. Each replacement passes that duty on. The tester's script passes with the real 0.4.0.

**Limits.** Its other services' streams are reset too. A model tester saw that for the removal of an unvisited service, so a removal now counts only if the service had sessions when the process was told to leave, or any visit was then joining.
At first they were counted as the replacement began, which missed a session that began during it. That showed with the real 0.4.0, and no longer does. The process is out of reach in another PID namespace, or once a successor has crashed.

**Test.** `test_replaced_process.py::test_a_process_that_takes_no_news_is_stopped_for_a_change`, which has a stand-in for 0.4.0, failed without the fix.
