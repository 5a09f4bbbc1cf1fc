# Stopping `lanternhouse-run@` sent its server SIGTERM twice

**Found by** a model tester for operators.

**How it showed.** A server for which a second SIGTERM means "stop now" lost what it saves on stopping, in 12 of 18 stops under systemd 252.

**Cause.** systemd signalled every process of the unit, and `run` passed its own signal on.

**Fix.** `KillMode=mixed`, with which the tester's server saved its state in 12 of 12 stops. `run` ends what the server leaves behind.

**Cost.** A process that the server leaves behind has 5 s to stop, as elsewhere under `run`.

**Test.** `test_package.py::test_systemd_leaves_it_to_run_to_signal_its_server`.
