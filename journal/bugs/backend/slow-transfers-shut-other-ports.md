# Slow transfers kept all of a capped service `busy`

**Found by** a model tester.

**How it showed.** Under a cap of 200 kB/s, 24 visitors downloaded from one port, and every newcomer to another port of that service was `busy`.

**Cause.** [The room that is kept](cap-locks-out-ssh.md) for those who have used little went by service.

**Fix.** It goes by port. A session counts against the port for which it was made.

**Not changed.** Newcomers to the crowded port are still `busy`, as the guide says. To admit them would slow every transfer until its server gave up, and the host cannot know beforehand who wants only a page.
An introduction point knows no ports, so while a crowd keeps trying it turns away some visitors to the other port too.

**Cost.** Each part is smaller on a host whose services have many ports.

**Test.** `test_bandwidth_cap.py::test_slow_transfers_do_not_keep_their_services_other_ports_busy`.
