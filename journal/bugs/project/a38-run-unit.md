# `lanternhouse-run@` was not hardened

**Found by** a model's reading of the code (a38).

**How it showed.** Whoever took over a server that ran as root could read the host's keys, open the disks, and write to `/etc`.

**Cause.** The unit had no limits, since a server's needs are not known.

**Fix.** It has those that `run`, Postfix and Prosody can work under.

**Considered.** The settings that cover parts of `/proc` would [cost the server its own](../sandbox/run-refused-by-proc-mount.md).
`NoNewPrivileges` would break `postdrop`, `ProtectHome` mail to a home folder, and `RestrictSUIDSGID` forbids `openat2`.

**Cost.** A server that needs more takes a drop-in. Root inside can still write elsewhere, such as to `/var` and `/proc/sys`.
The unit has not been run under systemd itself.

**Test.** `test_package.py::test_systemd_finds_the_units_sound_and_hardened` and `test_run_keeps_to_its_units_filter_and_capabilities`.
`test_guide_servers.py` runs Postfix and Prosody with the unit's capabilities, and with `/etc` and `/usr` read-only.
