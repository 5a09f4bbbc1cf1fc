# A WebSocket's pings hid a hung backend

**Found by** a model tester.

**How it showed.** A backend in a container froze while one WebSocket sent a ping every 2 s. After 100 s the host was still healthy, and every visit hung beside an idle standby.

**Cause.** The far kernel's acknowledgement counted as the backend's reading.

**Fix.** Only a read that this machine's kernel shows counts as the program's. A WebSocket has its worker from the start, so once a probe has been answered beside it, its later bytes explain no silence.

**Test.** `test_distant_backends.py::test_pings_that_only_its_kernel_takes_hide_no_hang`.
