# A download that the probe cannot see fails the health check

**Found by** a model tester.

**How it showed.** A server with one worker listened on two hosted ports, of which one had `health`. A steady download from the other made the host unwell in 6 s, and its standby took over. So did a download that was running when a `reload` added `health`.

**Cause.** `HealthProbe::judge_silence` looks only at the use of its own address, and `PortHealth::follow` follows no connection that is made while its address has no probe.

**Fix.** Every connection is followed. One that is made while its address has no probe is not parsed, and counts as HTTP/2 does.

A late probe also looks at its service's other ports. The host cannot tell whether they lead to the same program, so to count all their traffic would let any SSH session hide a hung site.
Only a download there explains the silence: one that began between the last answered probe and the first unanswered one, and that waits for its visitor. That ends once its backend speaks on a later connection, which shows a worker to spare.

| Tried first | What it hid |
|---|---|
| Any connection that began in those 2 s | A deadlock, beside one idle connection to another server. An older test failed |
| The same, if the probe was unread too | Every freeze of a server with steady visits at its second port. A model tester found that |

**Cost.** A freeze is hidden while such a download stands still, as at the probed port itself. Each connection to a backend has one more small object.

**What is left.** An idle connection or a paused upload at the second port can still fail a server that has one worker: `Neighbour.APausedUploadThereCanFailACheck` is expected to fail.
A port that belongs to another service is not looked at, or a large host would never find a hang. A server that prefers the second port can be failed by one download after another.

**Test.** `Neighbour.*`, and in `test_hidden_workers.py` `test_a_download_from_a_second_port_fails_no_health_check`, `test_a_download_fails_no_health_check_that_a_reload_adds` and `test_a_hang_is_found_beside_another_ports_busy_server`.
