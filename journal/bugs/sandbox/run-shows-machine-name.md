# A server inside `run` greeted with the machine's name

**Found by** the model tester for privacy.

**How it showed.** Where `/etc/hosts` gives the machine's name to 127.0.0.1, a server that asked for its full
name told that to a visitor.

**Cause.** `run` replaced the host name, `resolv.conf` and `nsswitch.conf`, but not `/etc/hosts`.

**Fix.** `PrivateMounts` also covers `/etc/hosts` and `/etc/hostname`. The NIS domain is cleared, and so are
`HOSTNAME`, `SSH_CONNECTION` and four like variables.

**Considered, and wrong guesses.** `/etc/mailname` stays, since an operator may have put the service's address
there.

**Cost.** Names in the machine's `/etc/hosts` no longer resolve inside.

**Test.** `test_run_hides_machine.py::test_the_machines_name_stays_hidden_when_its_files_are_replaced`.
