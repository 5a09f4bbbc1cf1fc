# `reload` failed once `forget-route` was struck from the file

**Found by** a model tester who tried the fixes.

**How it showed.** The advice is to give it once. Every reload then said that it takes a restart.

**Cause.** It acts only at the start, but was not among the settings that may differ.

**Fix.** It is now.

**Cost.** None.

**Test.** `test_host_settings.py::test_forget_route_can_be_struck_from_the_file_of_a_running_host`.
