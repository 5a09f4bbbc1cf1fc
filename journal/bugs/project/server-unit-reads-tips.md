# A server under `lanternhouse-run@` could read every tip

**Found by** a model tester.

**How it showed.** With the unit's mounts and capabilities applied by hand, a server that starts as root read a tip and the drop's key.

**Cause.** The unit hid a list of folders, and the drop's was added to the package later.

**Fix.** The unit covers all of `/var/lib/lanternhouse`, and shows only the client's folder again. `run` drops the capabilities with which root could uncover it.

**Test.** `test_package.py::test_a_server_under_its_unit_opens_no_other_daemons_state`, which also has a folder that no release knows, and failed without the fix. The guide's Postfix and Prosody now run under the same mounts. Both apply the settings by hand: systemd itself only verifies the unit. The finder's script knows only `InaccessiblePaths`, so it cannot judge this fix.
