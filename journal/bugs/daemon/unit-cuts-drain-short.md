# systemd cut a host's drain short, and could end its successor

**Found by** a model tester, by reading. Each point was checked against `systemd.kill(5)` and `systemd.service(5)` of systemd 252. No test runs under systemd itself.

| Fault | Fix |
|---|---|
| The default `KillMode` sends SIGTERM to every process of the unit, so a host behind a bridge lost its transport as its drain began | `KillMode=mixed`. That kills all other processes once the main one has ended, so under a service manager a stopping host now waits for those that it has replaced |
| A drain of over 90 s was killed | The host sends `EXTEND_TIMEOUT_USEC` with `STOPPING`, for its `drain` and 30 s. `TimeoutStopSec=infinity` would let a hung process hold up a shutdown for ever |
| Only the old process sent `MAINPID`, in step 5. If it was frozen or died before that, systemd ended the new one too | The new one sends it as the replacement is decided, and the unit has `NotifyAccess=all`. The old one still sends it, for units without that setting |

**Left.** If the old process dies before the decision, systemd ends the new one and starts the unit afresh, as after any crash. Naming the new one sooner would have its failure, which is far likelier, end the old one.
`ExitType=cgroup` would cover it, but a crashed host would then not be restarted for as long as a replaced process drains.

**Tests.** `test_a_service_manager_waits_for_a_long_drain_and_for_a_replaced_process`, `Unit.expect_restart` and `test_systemd_spares_a_hosts_transport_and_heeds_its_successor`.
