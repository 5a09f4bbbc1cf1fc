# A new `resolv.conf` ended all look-ups inside `run`

**Found by** the model tester for use in the field, and the model tester for privacy.

**How it showed.** After a DHCP client renamed a new file over `resolv.conf`, with an IPv6 name server, no name
resolved inside.

**Cause.** Linux drops a mount when another namespace replaces the file beneath it.

**Fix.** `PrivateMounts` compares each covered file with its substitute ten times a second, and mounts it again.
It covers a link itself and not its target, so a file that turns into a link is covered too.

**Considered, and wrong guesses.** An overlay of `/etc` has no gap, but may go on showing a server's old
configuration, and would lose what it writes there. Redirecting IPv6 would have left `hosts` and `nsswitch.conf`
uncovered.

**Cost.** For up to a tenth of a second after such a change, the program can read the machine's file.

**Test.** `test_run_hides_machine.py::test_the_machines_name_stays_hidden_when_its_files_are_replaced`.
